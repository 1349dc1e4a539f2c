// The digests on which output may have left, as far as this replica knows. Its votes carry them,
// and the replica that it elects must reproduce them.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "replica/group/messages.h"

namespace understudy::replica {

class Claims {
 public:
  // A report covers earlier ones from the same life of the runtime, because digests run on. But an
  // entry that is not committed may be lost, so each of those has a claim of its own.
  void reported(std::vector<Claim> run) { reported_ = std::move(run); }
  // The next life may compute something else, so its reports must not replace this one's.
  void end_life() {
    for (const Claim claim : std::exchange(reported_, {})) add(claim);
  }
  // The present life's reports are known to have released nothing that the log does not cover.
  void retract() { reported_.clear(); }

  void released(Claim claim) {
    if (std::pair(claim.epoch, claim.digest.index) >
        std::pair(released_.epoch, released_.digest.index)) {
      released_ = claim;
    }
  }

  void add(Claim claim) {
    const bool known = std::find(others_.begin(), others_.end(), claim) != others_.end();
    if (claim.digest.index == 0 || known) return;
    others_.push_back(claim);
    has_news_ = true;
  }

  // Whether any was added since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  // A logged digest binds every replica, and covers the claims before it.
  void verified(Index index) {
    std::erase_if(others_, [&](Claim claim) { return claim.digest.index <= index; });
  }

  Claim last_released() const { return released_; }

  std::vector<Claim> all() const {
    std::vector<Claim> claims = others_;
    claims.insert(claims.end(), reported_.begin(), reported_.end());
    claims.push_back(released_);
    return claims;
  }

 private:
  std::vector<Claim> reported_;
  Claim released_;
  std::vector<Claim> others_;
  bool has_news_ = false;
};

}  // namespace understudy::replica
