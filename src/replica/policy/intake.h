// How fast clients may send, so that little of their input waits for its commit, and so that a
// backup with a slow disk or link can catch up. journal/input-ration.md has the figures.
#pragma once

#include <array>
#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

class Intake {
 public:
  // In bytes of the whole log.
  struct Reading {
    uint64_t logged = 0;
    uint64_t committed = 0;
    Duration latency{};  // What a commit may take with no backlog.
    // How far each backup's server has run, if it does.
    std::array<std::optional<uint64_t>, kReplicas> run;
    std::array<bool, kReplicas> needs_help{};
  };

  void look(const Reading& reading, Instant now);
  // Bytes a second. Nothing, unless the log is behind.
  std::optional<uint64_t> limit() const { return limit_; }

 private:
  // Of a count that grows, a second, over about the last `span`.
  class Speed {
   public:
    void update(uint64_t count, Duration span, Instant now);
    double get() const { return time_ > 0 ? grown_ / time_ : 0; }

   private:
    std::optional<Instant> updated_at_;
    uint64_t count_ = 0;
    double grown_ = 0;
    double time_ = 0;
  };

  std::optional<double> limit_for_commits(const Reading& reading, Instant now);
  std::optional<double> limit_for_backups(const Reading& reading, Instant now);

  Speed commits_;
  Speed load_;
  double unaided_load_ = 0;
  std::array<Speed, kReplicas> backups_;
  Instant long_since_ = kNever;        // The backlog has been too long.
  std::optional<Instant> pressed_at_;  // It last was near that, after it had stood.
  std::optional<uint64_t> limit_;
};

}  // namespace understudy::replica
