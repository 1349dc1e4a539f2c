// How fast clients may send, so that little of their input waits for its commit.
// journal/input-ration.md has the figures.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace understudy::replica {

class Intake {
 public:
  // In bytes of the whole log.
  struct Reading {
    uint64_t logged = 0;
    uint64_t committed = 0;
    Duration latency{};  // What a commit may take with no backlog.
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

  Speed commits_;
  Instant long_since_ = kNever;        // The backlog has been too long.
  std::optional<Instant> pressed_at_;  // It last was near that, after it had stood.
  std::optional<uint64_t> limit_;
};

}  // namespace understudy::replica
