// When commits come to depend on a follower that is far behind, whether it should skip its backlog.
// It then stores the newest entries at once, at the price of copying a checkpoint afterwards.
#pragma once

#include "replica/group/view.h"

namespace understudy::replica {

class LaggardWatch {
 public:
  explicit LaggardWatch(const GroupView& group) : group_(group) {}

  // Returns a follower that should skip from now on. What its link holds would be in the way.
  std::optional<Slot> look(Duration without_commit, bool has_copy, Instant now);
  // Until commits advance again.
  std::optional<Slot> skipping() const { return skipping_; }

 private:
  struct Wait {
    Slot slot = 0;
    Instant began;
    uint64_t backlog = 0;
  };

  std::optional<Slot> find_laggard(Instant now) const;
  bool may_commit_without(Slot laggard, Duration without_commit, Instant now) const;

  GroupView group_;
  std::optional<Wait> wait_;
  std::optional<Slot> skipping_;
};

}  // namespace understudy::replica
