// Has the runtime cut, write and commit checkpoints, when the schedule or a peer asks for one.
#pragma once

#include "replica/group/view.h"
#include "replica/policy/checkpoint_schedule.h"
#include "replica/server/deaths.h"
#include "replica/server/execution.h"

namespace understudy::replica {

class Checkpointer {
 public:
  Checkpointer(const GroupView& group, const Storage& storage, Runtime& runtime, Host& host)
      : group_(group), storage_(storage), runtime_(runtime), host_(host) {}

  void runtime_restored(Instant now) {
    schedule_.restart(group_.settings.log_size, host_.random(), now);
  }
  void delivered(const log::Entry& entry) { schedule_.count_entry(entry.payload.size()); }
  void written(const runtime::CheckpointWritten& said, Instant now) {
    schedule_.written(said, now);
  }
  CheckpointNote committed(Instant now) {
    if (is_rewriting_) rewrite_is_wanted_ = false;
    return schedule_.committed(now);
  }
  // Asks for one at or after that entry.
  void want(Index index) { schedule_.wanted_at(index); }
  // Has the next one write all of the server's memory, and not only what has changed.
  void want_memory_rewritten() { rewrite_is_wanted_ = true; }

  // Only while the copy is sound. `committed` is the present checkpoint's index.
  void turn(const Execution& execution, Index committed, const Deaths& deaths, Duration lag,
            Instant now);

  std::optional<Index> in_progress() const { return schedule_.in_progress(); }
  const CheckpointSchedule::Figures& figures() const { return schedule_.figures(); }

 private:
  GroupView group_;
  const Storage& storage_;
  Runtime& runtime_;
  Host& host_;
  CheckpointSchedule schedule_;
  bool rewrite_is_wanted_ = false;
  bool is_rewriting_ = false;  // Of the last cut.
};

}  // namespace understudy::replica
