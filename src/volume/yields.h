// How much of the room that claims have yielded is still untaken, in each quota. Files may take
// that back even beyond the limit. Whatever grows takes from it first. See claim.h.
#pragma once

#include "volume/quotas.h"

namespace understudy::volume {

class Yields {
 public:
  // Once `quotas` have followed the change.
  void follow(const Quotas& quotas, const Claim& before, const Claim& after);
  // Likewise, but before the inode's claim has.
  void follow(const Quotas& quotas, const InodeRecord& before, const InodeRecord& after,
              const Claim& claim);
  bool is_empty() const { return users_.empty() && folders_.empty(); }
  // The least, over its quotas, of their room or what is untaken.
  uint64_t room_for(const Quotas& quotas, const Claim& claim, Amount grace) const;

  void fields(auto& archive) { archive(users_, folders_); }

 private:
  using Untaken = std::map<uint64_t, uint64_t>;

  Untaken users_;
  Untaken folders_;
};

}  // namespace understudy::volume
