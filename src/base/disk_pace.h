// How much of a disk the work that no client waits for may take beside the log.
//
// A disk serves what comes, and one write of the log may come to it three times: with its data, and
// twice for the file system's journal. So the other work goes in pieces of about a millisecond.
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

struct LogProgress {
  // When the log's oldest unfinished write was asked for, plus what an idle disk would need for it.
  // Instant() while it has none, or has a device of its own.
  Instant wait;
  uint64_t bytes = 0;  // Written so far.
};

class DiskPace {
 public:
  explicit DiskPace(Urgency urgency);

  // The bytes that may be moved now, or zero until due().
  uint64_t take(uint64_t least, uint64_t most, const LogProgress& log, Instant now);
  Instant due() const { return due_; }
  void finished(uint64_t bytes, Duration took);

 private:
  struct Rules {
    Duration late;   // A write of the log is late after this.
    double share;    // What it gets for each byte of a late write, once it is at its slowest.
    double slowest;  // In bytes a second. Lateness may well have another cause.
    double fastest;
  };

  static Rules rules_for(Urgency urgency);
  void look(const LogProgress& log, Instant now);
  double count_written(uint64_t log_bytes, Duration passed);
  void set_rate(double rate);

  Rules rules_;
  double rate_;
  double credit_ = 0;  // In bytes. A piece that could not be divided leaves a debt.
  Instant looked_at_;
  bool is_late_ = false;  // The log, at the last look.
  uint64_t log_bytes_ = 0;
  double log_rate_ = 0;  // In bytes a second, lately.
  Instant due_;
};

}  // namespace understudy
