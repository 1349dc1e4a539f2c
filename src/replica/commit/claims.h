// The digests on which output may have left, as far as this replica knows. Its votes carry them,
// and the replica that it elects must reproduce them.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/position.h"

namespace understudy::replica {

struct Claim {
  Epoch epoch = 0;  // When it was made. If the entry is from a later epoch, it is another entry.
  DigestAt digest;

  bool operator==(const Claim&) const = default;
};

class Claims {
 public:
  // A report covers earlier ones from the same life of the runtime, because digests run on.
  void reported(Claim claim) { reported_ = claim; }
  // The next life may compute something else, so its reports must not replace this one's.
  void end_life() { add(std::exchange(reported_, {})); }
  // The present life's reports are known to have released nothing that the log does not cover.
  void retract() { reported_ = {}; }

  void released(Claim claim) {
    if (std::pair(claim.epoch, claim.digest.index) >
        std::pair(released_.epoch, released_.digest.index)) {
      released_ = claim;
    }
  }

  void add(Claim claim) {
    const bool known = std::find(others_.begin(), others_.end(), claim) != others_.end();
    if (claim.digest.index != 0 && !known) others_.push_back(claim);
  }

  // A logged digest binds every replica, and covers the claims before it.
  void verified(Index index) {
    std::erase_if(others_, [&](Claim claim) { return claim.digest.index <= index; });
  }

  Claim last_released() const { return released_; }

  std::vector<Claim> all() const {
    std::vector<Claim> claims = others_;
    claims.insert(claims.end(), {reported_, released_});
    return claims;
  }

 private:
  Claim reported_;
  Claim released_;
  std::vector<Claim> others_;
};

}  // namespace understudy::replica
