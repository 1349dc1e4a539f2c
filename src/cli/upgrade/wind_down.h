// Brings the old group to rest: its replicas agree on the log, the server ends, and each replica
// writes a checkpoint after that.
//
// All three upgrades watch the same status and come to the same verdicts. One acts on the server.
#pragma once

#include <map>

#include "cli/upgrade/old_group.h"

namespace understudy::cli {

// What the operator allows.
struct Consent {
  bool trust = false;         // To go on from disks that nobody vouches for.
  bool force = false;         // To settle for the primary's files, where the copies differ.
  bool kill = false;          // To lose what the server has not saved.
  bool signal_again = false;  // To signal a server that may be in the middle of saving.
  std::optional<Index> may_lose_from;  // With `force`: to drop entries that no replica can run.
};

class WindDown {
 public:
  // `record` is a file in which it remembers the signal from one run to the next.
  WindDown(OldGroup& old, const config::Member& member, Consent consent, int signal, Path record);

  // Acts on the three replicas' status. Returns what it waits for, which is nothing once all three
  // checkpoints are the last. Throws if only the operator can help.
  std::string step(const Json& replicas);
  // Says how, if this replica saw it.
  void report_end_of_server(const Json& replica) const;

 private:
  // Which start of the server was given which signal.
  struct Signalled {
    GroupId group = 0;
    uint64_t start = 0;
    int32_t signal = 0;
  };

  void forestall_kill(const Json& replicas);
  void require_no_kill(const Json& primary) const;
  std::string await_primary(const Json& replicas);
  std::string await_absent(const Json& replicas, const Json& absent);
  void require_consent(const Json& primary) const;
  std::string settle_dispute(const Json& primary);
  std::string stop_server(const Json& primary);
  std::string count_server(const Json& replicas, const Json& primary);
  // It exists if the server had several processes just before its signal.
  Path record_of_several() const { return Path(record_) += ".several"; }
  // And this, if they ran several programs.
  Path record_of_programs() const { return Path(record_) += ".programs"; }
  // Why the save is in doubt. The old release forgets that once it has started the stand-in.
  Path record_of_doubt() const { return Path(record_) += ".doubt"; }
  // It exists if the end is to be recorded. An earlier release's upgrade records only its signal.
  Path record_of_waiting() const { return Path(record_) += ".awaited"; }
  // It exists once the server has been seen to end well on that signal.
  Path record_of_success() const { return Path(record_) += ".ended"; }
  std::optional<int> earlier_signal(const Json& replica) const;
  void record_signal(const Json& primary) const;
  bool has_had_signal(const Json& primary) const;
  void signal_server(const Json& primary, bool again);
  std::string await_replay(const Json& primary);
  void kill_server(const Json& primary, const std::string& why);
  void record_end(const Json& replica) const;
  void require_ordinary_end(const Json& replicas, const Json& primary);
  std::string await_checkpoints(const Json& replicas, const Json& primary);

  bool is_own(const Json& replica) const { return text(replica, "name") == member_.node().name; }
  // Whether each step has found `what` for that long, since the last change of primary.
  bool has_lasted(std::string_view what, Duration time);
  // True at most once in each `interval`.
  bool is_due(std::string_view what, Duration interval);

  OldGroup& old_;
  config::Member member_;
  Consent consent_;
  int signal_;
  Path record_;
  Epoch epoch_ = 0;
  bool signalled_ = false;            // In this epoch.
  bool was_sent_ = false;             // By this run.
  bool saw_no_stop_ = false;          // So any that shows later is a peer's, from this upgrade.
  std::optional<Index> replayed_by_;  // The primary had run the old log when it ran this entry.
  std::optional<Index> ended_by_;     // The server had ended when this entry was run.
  uint64_t starts_ = 0;
  std::optional<uint64_t> watched_start_;  // This run has seen it wait for its signal.
  std::map<std::string_view, Instant> found_since_;
  std::map<std::string_view, Instant> found_now_;
  std::map<std::string_view, Instant> next_time_;
};

// Whether this replica has heard from both peers since it started, and its server has ended.
bool has_come_to_rest(const Json& replica);

}  // namespace understudy::cli
