// Keeps this replica's copy of the server going: starts the runtime, and after any failure starts
// it again, from its own checkpoint or from a peer's.
//
// A copy of a peer's is whole long before a busy disk has it. The runtime gets that time as a *head
// start*, which nothing outside this class sees: until the commit, the replica has no execution, no
// checkpoint and no digest. To the group it has then merely restored and replayed in no time.
#pragma once

#include <functional>
#include <memory>

#include "replica/policy/lag_meter.h"
#include "replica/policy/spin_watch.h"
#include "replica/policy/transfer_policy.h"
#include "replica/server/abandoned_read.h"
#include "replica/server/checkpointer.h"
#include "replica/server/incidents.h"
#include "replica/server/log_feed.h"
#include "replica/server/losses.h"
#include "replica/server/probation.h"

namespace understudy::replica {

class ServerLifecycle {
 public:
  struct Handlers {
    std::function<void()> stopping;  // Just before an Execution is destroyed.
    std::function<void(Divergence)> diverged;
  };

  ServerLifecycle(const GroupView& group, log::Node& node, LagMeter& lag,
                  const Environment& environment, Handlers handlers);

  // The committed checkpoint: the one found at the start, or a new group's first.
  void set_checkpoint(const CheckpointNote& checkpoint);
  // At the start, from a process that was killed along with its runtime.
  void inherit_deaths(Instant now);
  void runtime_said(const runtime::Outcome& outcome, Instant now);
  void copy_is_staged(const CheckpointNote& checkpoint) { staged_ = checkpoint; }
  // With nothing, the transfer failed and left the old checkpoint as it was.
  void transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now);
  void checkpoint_is_damaged(const std::string& message, Instant now);
  // Stops the runtime. Before the next one runs, the log is read to its end.
  void start_over();
  // Starts over, to see whether the server exits again.
  void replay_exit();
  // Whether the log ordered the server's last exit, or it came again in a replay, and no later.
  bool exit_is_explained() const;
  void want_checkpoint(Index index) { checkpointer_.want(index); }
  void request_checkpoint(Index index) { checkpointer_.request(index); }
  void leader_said(const Appointment& said) { checkpointer_.leader_said(said); }
  void image_fetched(Bytes image) { checkpointer_.image_fetched(std::move(image)); }
  void blocks_examined(std::vector<BlockFinding> found) { losses_.examined(std::move(found)); }
  void want_memory_rewritten() { checkpointer_.want_memory_rewritten(); }

  void turn(Instant now);
  // While it is steady, a short turn may stand in for some. It only runs and commits entries.
  bool is_steady() const;
  void take_short_turn(Instant now);
  bool has_more_to_deliver() const { return feed_.was_cut_short(); }

  // Null unless the runtime is up.
  Execution* execution() const { return ahead_ ? nullptr : execution_.get(); }
  std::optional<Index> diverged_at() const;
  bool sound() const { return execution() != nullptr && !diverged_at(); }
  // Whether it ended the last runtime at a Switch, and nothing has gone wrong since.
  bool follows_switch() const { return follows_switch_; }
  bool transferring() const { return phase_ == Phase::kTransferring; }
  bool lacks_room_for_a_copy() const { return storage_.lacks_room_for_both(); }
  const std::optional<CheckpointWish>& wish() const { return transfers_.wish(); }
  std::optional<Index> coming_checkpoint() const { return transfers_.coming(); }
  const Rejoin& rejoin() const { return transfers_.rejoin(); }
  Duration lag(Instant now) const { return lag_.lag(now); }
  // About, from its checkpoint. Only while it has an execution.
  Duration time_to_replay() const { return execution_->worked() - worked_at_checkpoint_; }
  Duration server_silence(Instant now) const;
  // By how much a read of the server's files is overdue. Waiting for one is not silence.
  Duration read_wait(Instant now) const;
  // How far the server has come.
  LogPlace run() const;
  std::optional<Index> checkpoint() const;
  // The same, also while a copy is to replace it.
  std::optional<log::Base> stored_base() const {
    return checkpoint_ ? std::optional(checkpoint_->base) : std::nullopt;
  }
  // Of the checkpoint that the present life began with.
  Duration worked_at_checkpoint_{};
  Index restored_index() const { return restored_; }
  // The parts of it that concern the copy of the server.
  Health health() const;
  const LogSurvey& survey() const { return feed_.survey(); }
  const Deaths& deaths() const { return deaths_; }
  const Losses& losses() const { return losses_; }
  OwnMemory& memory() { return memory_; }
  const OwnMemory& memory() const { return memory_; }
  // Whether a doubt would send it to a peer's checkpoint, now or once its cut is committed.
  bool may_go_back() const {
    return !checkpoint() || !memory_.specimen().provenance.is_agreed() || checkpointer_.cutting();
  }
  const Checkpointer& checkpointer() const { return checkpointer_; }
  const Incidents::Record& record() const { return incidents_.record(); }

 private:
  enum class Phase : uint8_t { kStopped, kRestoring, kRunning, kTransferring };

  Duration present_read_wait(Instant now) const;
  // Who was to blame shows only once the runtime has given back its memory.
  struct UncountedDeath {
    Death death;
    bool in_entry = false;
    std::optional<Index> cut;
    uint64_t granted = 0;  // If it may have been killed for memory.
  };

  bool volume_is_free() const {
    return !runtime_.runtime_lingers() && !checkpointer_.is_fetching();
  }
  void deliver(Instant now);
  void follow_commit(Instant now);
  void tend_checkpoints(Instant now);
  void forget_dropped_entries();
  void notice_divergence();
  void review_memory(Instant now);
  void consider_transfer(Instant now);
  void give_up_checkpoint();
  void start(Instant now);
  void tend_head_start(Instant now);
  bool head_start_stands() const;
  void drop_head_start();
  void end_runtime();
  void begin_life(Instant now);
  void stop();
  void adopt(const CheckpointNote& checkpoint, Instant now);
  void restored(const runtime::Ran& state, Instant now);
  void ran(const runtime::Ran& ran, Instant now);
  void committed(const runtime::CheckpointCommitted& said, Instant now);
  void failed(const runtime::Failed& failure, Instant now);
  Death describe_death(const runtime::Failed& failure) const;
  void note_death(const runtime::Failed& failure);
  void count_death(Instant now);
  UnexplainedEnds feared_ends() const;
  void revise_testament();
  bool may_deliver(Instant now) const;
  void take(const LogFeed::Item& item);
  void take_kill(const runtime::Kill& kill);

  const Settings& settings_;
  log::Node& node_;
  LagMeter& lag_;
  Storage& storage_;
  Runtime& runtime_;
  Host& host_;
  Handlers handlers_;

  Phase phase_ = Phase::kStopped;
  std::optional<CheckpointNote> checkpoint_;
  std::optional<CheckpointNote> staged_;  // Until a head start has begun from it.
  std::optional<CheckpointNote> ahead_;   // During that, and only while transferring.
  std::unique_ptr<Execution> execution_;
  LogPlace started_from_;
  Index restored_ = 0;
  Index replayed_exit_ = 0;
  DigestAt contradicted_;
  bool follows_switch_ = false;
  std::optional<CheckpointWish> granted_;  // A transfer that waits for the runtime to end.
  Backoff restarts_{100ms, 5s};
  Instant testifies_until_ = Instant::min();
  std::optional<UncountedDeath> uncounted_;
  Testament testament_;
  Probation probation_;

  LogFeed feed_;
  OwnMemory memory_;
  Checkpointer checkpointer_;
  TransferPolicy transfers_;
  SpinWatch spin_;
  AbandonedRead abandoned_read_;
  Deaths deaths_;
  Incidents incidents_;
  Losses losses_;
};

}  // namespace understudy::replica
