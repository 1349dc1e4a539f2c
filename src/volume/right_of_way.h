// A replica's log shares the disk with its volume, and clients wait only for the log. But a disk
// serves what comes, and a log that writes once at a time would get a third of a busy one.
//
// So each step of writing back first waits for the log's writes that are late. The disk stays
// busy, the volume gets what the log leaves, and no commit waits behind more than a step or two.
#pragma once

#include <atomic>

#include "base/time.h"

namespace understudy::volume {

// When the log's oldest unfinished write was asked for. Instant() while it has none, or is to have
// no right of way. It may lie in memory that processes share.
using LogWait = std::atomic<Instant>;

// For all volumes of this process. `wait` must last as long as that.
void give_right_of_way(const LogWait& wait);

// A write of the log is late after this. A quick disk has time for both, and waiting would only
// leave it idle.
inline constexpr Duration kLate = 3ms;
// A busy log nearly always has such a write, so the volume gets one step for each, and the disk
// idles for a fifth of the time. A replica that waits for the volume's work needs that fifth.
inline constexpr Duration kLateInAHurry = 20ms;

// Returns whether it was late.
bool let_the_log_pass(Duration late);

}  // namespace understudy::volume
