// Keeps this replica's copy of the server going: starts the runtime, has it write checkpoints, and
// after any failure starts it again, from its own checkpoint or from a peer's.
#pragma once

#include <deque>
#include <memory>

#include "log/protocol/node.h"
#include "replica/commit/claims.h"
#include "replica/group/log_survey.h"
#include "replica/group/peers.h"
#include "replica/policy/backoff.h"
#include "replica/policy/checkpoint_schedule.h"
#include "replica/policy/lag_meter.h"
#include "replica/server/deaths.h"
#include "replica/server/execution.h"

namespace understudy::replica {

// A server that has had work for this long and made no system call is taken to spin.
inline constexpr Duration kSpinning = 1s;

class ServerLifecycle {
 public:
  // What the operator may want to know of the server.
  struct Record {
    std::string trouble;  // Why the runtime last stopped.
    std::optional<int32_t> last_exit;
    std::deque<std::string> notices;
    uint64_t divergences = 0;
    std::optional<Index> last_divergence;
    uint64_t deaths = 0;  // Of the runtime.
    uint64_t kills = 0;
    std::optional<runtime::Kill> last_kill;
  };

  // `stopping` is called just before an Execution is destroyed.
  ServerLifecycle(const Settings& settings, const Environment& environment, log::Node& node,
                  const Peers& peers, std::optional<CheckpointNote> checkpoint,
                  std::function<void()> stopping);

  void runtime_said(const runtime::Outcome& outcome, Instant now);
  // With nothing, the transfer failed and left the old checkpoint as it was.
  void transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now);
  void formed(const CheckpointNote& checkpoint) { set_checkpoint(checkpoint); }
  void checkpoint_is_damaged(const std::string& message, Instant now);
  // The primary's commit index, which a replica that is catching up has not reached. After a gap in
  // the news, there is no telling how long ago that was committed.
  void heard_of_commit(Index index, bool after_gap, Instant now);
  // A new epoch may drop entries that the last primary called committed and no client saw.
  void forget_hearsay() { lag_.limit(node_.replicated()); }
  void outvoted(Index index) { outvoted_at_ = index; }
  void overrule();
  // Stops the runtime. Before the next one runs, the log is read to its end.
  void start_over();
  // Starts over, to see whether the server exits again.
  void replay_exit();
  // Whether the log ordered the server's last exit, or it came again in a replay, and no later.
  bool exit_is_explained() const;
  void want_checkpoint(Index index) { schedule_.wanted_at(index); }

  void turn(Instant now);
  bool has_more_to_deliver() const { return delivery_cut_short_; }

  // Null unless the runtime is up.
  Execution* execution() const { return execution_.get(); }
  std::optional<Index> diverged_at() const;
  bool sound() const { return execution_ && !diverged_at(); }
  const LagMeter& lag_meter() const { return lag_; }
  Duration lag(Instant now) const { return lag_.lag(now); }
  // How long the server has had an entry to run and made no system call.
  Duration server_silence(Instant now) const { return execution_ ? now - server_moved_ : 0ns; }
  LogPlace delivered() const { return delivered_; }
  std::optional<Index> checkpoint() const;
  // The parts of it that concern the copy of the server.
  Health health() const;
  const LogSurvey& survey() const { return survey_; }
  const Deaths& deaths() const { return deaths_; }
  bool writes_checkpoint() const { return schedule_.in_progress().has_value(); }
  bool transferring() const { return phase_ == Phase::kTransferring; }
  Claims& claims() { return claims_; }
  const Claims& claims() const { return claims_; }
  const CheckpointSchedule::Figures& figures() const { return schedule_.figures(); }
  const Record& record() const { return record_; }

 private:
  enum class Phase : uint8_t { kStopped, kRestoring, kRunning, kTransferring };

  void set_checkpoint(const CheckpointNote& checkpoint);
  void forget_dropped_entries();
  void start(Instant now);
  void stop();
  void adopt(const CheckpointNote& checkpoint, Instant now);
  void restored(const runtime::Ran& state, Instant now);
  void ran(const runtime::Ran& ran, Instant now);
  void failed(const runtime::Failed& failure, Instant now);
  void note_death(const runtime::Failed& failure, Instant now);
  void read_log(Instant now);
  bool may_deliver(Instant now) const;
  void deliver(const log::Entry& entry, const runtime::Entry& content);
  void take_kill(const runtime::Kill& kill);
  void notice_divergence();
  std::optional<Slot> current_backup(Instant now) const;
  std::optional<CheckpointWish> make_wish(Instant now) const;
  std::optional<CheckpointWish> wish_to_skip_ahead(Instant now) const;
  std::optional<CheckpointWish> wish_to_get_past(const Death& death, Instant now) const;
  void fetch_if_offered(Instant now);
  void mend_if_stranded(Instant now);
  bool is_awaited(Instant now) const;
  void tend_checkpoints(Instant now);

  const Settings& settings_;
  Environment environment_;
  log::Node& node_;
  const Peers& peers_;
  std::function<void()> stopping_;

  Phase phase_ = Phase::kStopped;
  std::optional<CheckpointNote> checkpoint_;
  std::unique_ptr<Execution> execution_;
  CheckpointSchedule schedule_;
  LogPlace delivered_;
  LagMeter lag_;
  int copies_while_behind_ = 0;
  uint64_t server_calls_ = 0;
  Instant server_moved_;
  bool delivery_cut_short_ = false;
  LogSurvey survey_;
  std::optional<Index> read_ahead_to_;  // At least, before the runtime is started again.
  Deaths deaths_;
  Index replayed_exit_ = 0;
  std::optional<Index> outvoted_at_;
  bool divergence_noticed_ = false;
  std::optional<CheckpointWish> wish_;
  std::optional<CheckpointWish> granted_;  // A transfer that waits for the runtime to end.
  Backoff restarts_{100ms, 5s};
  Backoff transfers_{100ms, 2s};
  Backoff rebuilds_{500ms, 30s};
  Backoff mendings_{1s, 30s};
  std::optional<Instant> stranded_since_;
  bool mending_ = false;
  Claims claims_;
  Record record_;
};

}  // namespace understudy::replica
