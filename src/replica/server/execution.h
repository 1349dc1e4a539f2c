// One life of the runtime process: feeds it entries, and follows the state of its server. It is the
// same on the primary and on the backups.
#pragma once

#include <deque>

#include "log/entry.h"
#include "replica/commit/effects.h"
#include "replica/group/environment.h"
#include "replica/server/loads.h"

namespace understudy::replica {

class Execution {
 public:
  Execution(Runtime& runtime, const tcp::Stack::Options& options, const CheckpointNote& checkpoint,
            const runtime::Ran& restored, Instant now);

  // Whether the runtime may be given more. The table runs ahead of the server by this much.
  bool has_room() const { return waiting_bytes_ < kMostWaitingBytes; }
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  // Of entries' payloads, since the checkpoint that it started from.
  uint64_t bytes_run() const { return bytes_run_; }
  // A primary stops logging input well before that, so that an Abandon can still get through.
  bool is_backed_up() const { return waiting_bytes_ >= kMostWaitingBytes / 2; }
  // `content` is the decoded payload.
  void deliver(const log::Entry& entry, const runtime::Entry& content,
               std::vector<runtime::Kill> kills);
  void ran(const runtime::Ran& ran, Instant now);

  Effects& effects() { return effects_; }
  const Effects& effects() const { return effects_; }
  tcp::Stack& stack() { return effects_.stack(); }
  const tcp::Stack& stack() const { return effects_.stack(); }
  DigestBook& digests() { return effects_.digests(); }
  const DigestBook& digests() const { return effects_.digests(); }
  Loads& loads() { return loads_; }
  const Loads& loads() const { return loads_; }

  Index delivered() const { return effects_.delivered(); }
  // Run, and known to be committed.
  Index done() const { return std::min(executed(), effects_.committed()); }
  Index executed() const { return effects_.executed(); }
  // The state after the last entry delivered, but for its Base.
  const CheckpointNote& note() const { return note_; }
  // Whether that entry is a Switch, so that only its checkpoint is left to do.
  bool is_switching() const { return is_switching_; }

  // The server, after the last entry executed.
  bool server_alive() const { return server_alive_; }
  // Whether a Start has been delivered that the connection table does not show yet.
  bool starting() const {
    const auto& held = effects_.held();
    return executed() < started_at_ || (!held.empty() && held.front().index <= started_at_);
  }
  const std::optional<runtime::Stopping>& stopping() const { return stopping_; }
  // Whether it has had its signal, if only in the entry that is still running.
  bool has_met_stop() const {
    return first_stop_at_ > started_at_ && executed() + 1 >= first_stop_at_;
  }
  // Whether its first process is gone. Others may still be stopping.
  bool has_exited() const { return !server_alive_ || (stopping_ && stopping_->first_has_ended); }
  // The entry in which its first or its last process last ended.
  Index exited_at() const { return exited_at_; }
  const runtime::VolumeUse& volume() const { return volume_; }
  bool runnable() const { return runnable_; }
  // Of the latest turns that have not been taken yet.
  tcp::TurnTimes take_turn_times() { return {times_.last, std::exchange(times_.microseconds, {})}; }
  // How long all turns have taken.
  Duration worked() const { return worked_; }
  const std::optional<Duration>& next_timer() const { return next_timer_; }

 private:
  static constexpr uint64_t kBytesPerEntry = 256;

  static constexpr uint64_t kMostWaitingBytes = 128 * kMiB;
  static constexpr size_t kMostTurnTimes = 4096;

  void absorb(const runtime::Ran& ran, Instant now);

  Runtime& runtime_;
  CheckpointNote note_;
  Effects effects_;
  Loads loads_;
  std::deque<uint64_t> waiting_;  // The size of each entry that has yet to run.
  uint64_t waiting_bytes_ = 0;
  uint64_t bytes_run_ = 0;
  tcp::TurnTimes times_;
  Duration worked_{};
  bool is_switching_ = false;
  bool server_alive_ = false;
  std::optional<runtime::Stopping> stopping_;
  Index started_at_ = 0;
  Index first_stop_at_ = 0;
  Index exited_at_ = 0;
  runtime::VolumeUse volume_;
  bool runnable_ = false;
  std::optional<Duration> next_timer_;
};

}  // namespace understudy::replica
