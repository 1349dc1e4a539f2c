// A replica's way back into step with the primary, and how long that will take.
//
//   kInStep -> kAwaiting -> kCopying -> kRestoring -> kReplaying <-> kTooSlow
//
// One that can run the log from where it is begins further right, and kReplaying ends in kInStep.
// It takes a shortcut through a peer's checkpoint at most once. The log stays from that checkpoint
// on, and the primary leaves the time to run it, so only kTooSlow calls for another.
#pragma once

#include <optional>
#include <string_view>

#include "replica/group/catch_up.h"

namespace understudy::replica {

class Rejoin {
 public:
  enum class State : uint8_t {
    kInStep,
    kAwaiting,   // For a peer to cut a checkpoint.
    kCopying,    // That checkpoint, while it stores the live log.
    kRestoring,  // The server's memory.
    kReplaying,  // The log, and gaining on the primary.
    kTooSlow,    // The same, and not gaining.
  };

  // How far the primary's server has come, how long it has worked in all, and its memory in bytes.
  struct Lead {
    LogPlace run;
    Duration worked{};
    uint64_t size = 0;
  };

  // This replica's copy of the server.
  struct Copy {
    bool runs = false;
    bool wants_checkpoint = false;
    LogPlace run;
    Duration lag{};
  };

  // What a shortcut would be, now.
  struct Shortcut {
    uint64_t skipped = 0;  // Of the log, as in log_weight().
    bool stops_primary = false;
    uint64_t log_size = 0;
    uint64_t log_room = 0;  // Beyond that, at the utmost.
  };

  // One of these two on every turn. `left` is for the copy alone.
  void look(const Copy& copy, std::optional<Lead> lead, Instant now);
  void look_while_copying(std::optional<Duration> left, std::optional<Lead> lead, Instant now);
  void copy_began(LogPlace checkpoint);
  // On every turn of a head start.
  void ran_ahead(LogPlace run) { copy_ = {.runs = true, .run = run}; }
  void copy_ended(bool succeeded, bool was_fresh);
  void caught_up();

  // Ask on every turn on which it lags and could have one.
  bool should_take(const Shortcut& shortcut, Instant now);

  State state() const { return state_; }
  std::string_view name() const;
  // Whether the log that arrives now is run only later.
  bool has_backlog() const { return state_ != State::kInStep; }
  // Until kInStep. Nothing while there is no pace to go by.
  std::optional<Duration> time_left() const;

 private:
  struct Sample {
    Instant at;
    uint64_t own = 0;
    uint64_t lead = 0;
    Duration worked{};
  };

  void enter(State state, Instant now);
  void measure(std::optional<Lead> lead, Instant now);
  Duration measured_for() const { return samples_ ? samples_->last.at - samples_->first.at : 0ns; }
  Duration time_to_restore() const;
  std::optional<Duration> time_to_replay() const;
  bool gains_nothing() const;
  bool gains_too_slowly() const;

  State state_ = State::kRestoring;
  std::optional<Instant> restoring_since_;
  Duration restore_took_{};
  uint64_t server_size_ = 0;
  Copy copy_;
  std::optional<Duration> copy_left_;

  // The pace is that from `first` to `last`. In time, `next` becomes the first.
  struct Samples {
    Instant began;
    Sample first, next, last;
  };
  std::optional<Samples> samples_;

  // Since it was last in step.
  std::optional<Instant> behind_since_;
  bool began_far_behind_ = false;
  bool has_copied_ = false;
  bool has_skipped_ = false;               // To a checkpoint that was cut for it.
  std::optional<uint64_t> least_gap_ = 0;  // To the source, since the last copy began to run.
};

}  // namespace understudy::replica
