// Keeps the log within its room where checkpoints alone do not: behind a peer that is away, and on
// a replica that waits for a copy and so can cut none.
#pragma once

#include "replica/group/view.h"
#include "replica/policy/checkpoint_schedule.h"

namespace understudy::replica {

class LogBound {
 public:
  struct Copy {
    std::optional<Index> checkpoint;
    bool transferring = false;
    std::optional<CheckpointWish> wish;
    bool may_go_back = false;     // To a peer's agreed checkpoint, since its own is not.
    std::optional<Index> coming;  // See TransferPolicy.
  };

  LogBound(const GroupView& group, log::Node& node, const Storage& storage)
      : group_(group), node_(node), storage_(storage) {}

  void turn(const Copy& copy, Instant now);

  // Nothing may be dropped, and more entries would leave the disk no room for the copy.
  bool is_full() const { return is_full_; }

 private:
  uint64_t weight_after(Index index) const { return log_weight(node_, index, node_.last().index); }
  std::optional<Index> safe_on_both_peers(Instant now) const;
  std::optional<Index> peers_checkpoint(const Copy& copy, uint64_t room, uint64_t utmost,
                                        Instant now) const;

  GroupView group_;
  log::Node& node_;
  const Storage& storage_;
  bool is_full_ = false;
};

}  // namespace understudy::replica
