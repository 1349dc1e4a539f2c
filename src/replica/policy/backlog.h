// How much of the log stays in memory for a replica that is behind. Reading it back would take
// about as much of the disk as the load itself does. `memory` is what the machine has for the
// group.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace understudy::replica {

// On a leader, for a follower. On 16 GiB that outlasts a hiccup of 2 s at 130 MB/s. With half of
// `log_size` to run, a follower would ask for a checkpoint anyway.
constexpr uint64_t longest_backlog(uint64_t memory, uint64_t log_size) {
  return std::min(std::max(memory / 64, 64 * kMiB), log_size / 2);
}

// While replies wait for the leader's card, a backlog would pass at their expense. A checkpoint
// comes from the other backup, whose card is idle. Less than this is sent in about a second.
inline constexpr uint64_t kLongestBacklogOnAFullCard = 32 * kMiB;

// On the replica itself: what arrives while it copies, restores and replays. 4 GiB is 25 s at
// 160 MB/s, and saves little of a rejoin that takes longer.
constexpr uint64_t own_backlog(uint64_t memory) {
  return std::min(memory / 8, 4 * kGiB);
}

}  // namespace understudy::replica
