// What happens when a thread reads the clock. Within an entry nobody knows the real time, so:
//
// - Steps are uneven, and drawn from the server's secret randomness. Libraries seed keys from that.
// - A thread that reads again and again, with no other call, is timing something. Some of its steps
//   exceed a microsecond, or a loop that calibrates itself would never end.
// - If it goes on, it may be waiting for a deadline. So it yields, and sees the next entry's time.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace understudy::runtime {

struct Thread;

struct ClockWatching {
  static constexpr uint32_t kLeastPatience = 256;

  uint64_t ticket = 0;                 // The thread's, at its last reading.
  uint32_t readings = 0;               // In a row.
  uint32_t patience = kLeastPatience;  // It yields after this many.
  Duration yielded_at{};
};

enum class Reading : uint8_t { kByInstruction, kByCall };

// Call it first, and then read the clock.
void note_reading(Thread& thread, Reading how);

}  // namespace understudy::runtime
