// How much of a disk the work that no client waits for may take beside the log.
//
// A disk serves what comes, and one write of the log may come to it three times: with its data, and
// twice for the file system's journal. So the other work goes in pieces of a millisecond or two.
// Their rate rises as they are done, and falls for as long as the log is late. That also finds what
// the log leaves of a budget, on a disk that is quick until it has spent one.
// journal/disk-turns.md has the figures.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy {

enum class Urgency : uint8_t {
  kSpare,  // It may as well be done tomorrow.
  kRoutine,
  kHurried,  // A replica waits for it, or what it has yet to do has outgrown its bound.
};

class DiskPace {
 public:
  explicit DiskPace(Urgency urgency);

  // The bytes that may be moved now, or zero until due(). `log_wait` is as in LogWait.
  uint64_t take(uint64_t least, uint64_t most, Instant log_wait, Instant now);
  Instant due() const { return due_; }
  void finished(uint64_t bytes, Duration took);

 private:
  struct Rules {
    Duration late;   // A write of the log is late after this.
    double share;    // The bytes that each late write leaves to this work.
    double slowest;  // In bytes a second. Lateness may well have another cause.
    double fastest;
  };

  static Rules rules_for(Urgency urgency);
  void look(Instant log_wait, Instant now);
  void set_rate(double rate);

  Rules rules_;
  double rate_;
  double credit_ = 0;  // In bytes. A piece that could not be divided leaves a debt.
  Instant looked_at_;
  Instant late_write_;  // Its LogWait. Instant() if there was none at the last look.
  Instant due_;
};

}  // namespace understudy
