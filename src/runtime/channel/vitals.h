// What a replica and its runtime share beside the ordered messages, so that a server that spins
// can still be seen and stopped.
#pragma once

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>

#include "base/time.h"
#include "runtime/channel/counting_point.h"
#include "runtime/channel/gauge.h"
#include "runtime/channel/server_use.h"

namespace understudy::runtime {

// The replica sends this to `host_pid` to have `address` sampled, and after announcing an Abandon.
inline constexpr int kProbeSignal = SIGURG;

inline constexpr uint64_t kNoAbandon = UINT64_MAX;

// What the server has lately asked of one folder at the top of its data. See fs/traffic.h.
struct FolderTraffic {
  std::array<char, 512> path{};  // Empty in the places that are not used.
  float requests_per_second = 0;
  float bytes_per_second = 0;
};
using BusiestFolders = std::array<FolderTraffic, 16>;

// Later replicas share this with earlier runtimes. So it grows only at its end, where zero must
// mean what an earlier runtime does, and what it embeds cannot grow at all.
struct Vitals {
  // Written by the runtime.
  std::array<char, 16> release{};  // Before it says anything. It must stay the first field.
  std::atomic<uint64_t> calls = 0;
  std::atomic<uint64_t> address = 0;
  std::atomic<int32_t> host_pid = 0;  // Of the process whose turn it is.
  std::atomic<int32_t> thread_id = 0;
  // For Failed.
  std::atomic<uint64_t> moment = 0;
  std::atomic<int32_t> running_process = 0;
  std::atomic<int32_t> dead_process = 0;
  // `running_process` is a worker or belongs to a job, and runs its own code. From version 6 on, it
  // may also be in a call.
  std::atomic<bool> in_worker = false;
  std::atomic<bool> reads_disk = false;  // All of the server waits for that.
  std::array<char, 16> thread_name{};    // Filled in with `address`, and before it.
  Gauge<ServerUse> use;

  // The earliest announced Abandon that may concern the running server.
  alignas(64) std::atomic<uint64_t> abandon_after = kNoAbandon;
  // Written by the replica while it may kill the largest process of a server within its limit.
  std::atomic<bool> seeks_largest = false;
  bool restores_memory = true;  // Set before the runtime starts.

  // For the replica.
  void announce_abandon(uint64_t after_calls) {
    announced_[announcements_++ % announced_.size()] = after_calls;
    abandon_by(after_calls);
  }

  // For the runtime, as it starts a server.
  void drop_past_abandons() {
    abandon_after = kNoAbandon;
    for (const uint64_t after_calls : announced_) {
      if (after_calls > calls) abandon_by(after_calls);
    }
  }

 private:
  void abandon_by(uint64_t after_calls) {
    uint64_t earliest = abandon_after;
    while (after_calls < earliest && !abandon_after.compare_exchange_weak(earliest, after_calls)) {
    }
  }

  std::array<std::atomic<uint64_t>, 256> announced_{};
  size_t announcements_ = 0;

 public:
  // Written by the runtime, from version 6 on.
  std::atomic<uint64_t> dying_object = 0;  // The one whose destructor runs.
  // It is `moment` + 1 while one call, or one destructor, has kept a processor busy for seconds.
  std::atomic<uint64_t> endless_moment = 0;
  // Written by the replica while a peer waits for its next checkpoint.
  std::atomic<bool> hurries_checkpoints = false;
  // Written by the runtime, from version 7 on. In nanoseconds of the server's monotonic time.
  std::atomic<int64_t> longest_wait_for_turn = 0;
  ProposedPoints proposed_points;
  // How many of those came before the stretch without a call in which the last was found, and its
  // moment.
  std::atomic<uint64_t> points_before_stretch = 0;
  std::atomic<uint64_t> moment_of_stretch = 0;
  // Written by the replica, from version 7 on. See base/disk_pace.h.
  std::atomic<Instant> log_wait{};
  // Written by the replica, and heeded from version 7 on. See base/polling.h.
  std::atomic<Instant> polls_until;
  // Written by the runtime, from version 7 on.
  Gauge<BusiestFolders> busiest_folders;
  std::atomic<Duration> wait_for_turn{};  // Lately.
  // Written by the runtime, from version 8 on: the processor time that a moment has taken so far.
  std::atomic<Duration> computed{};
  std::atomic<uint64_t> computed_moment = 0;
  // Written by the replica, and heeded from version 8 on. The checkpoint to start from is a staged
  // copy, until this is cleared. See volume/staged.h.
  std::atomic<bool> runs_ahead = false;
  std::atomic<uint64_t> given_up_cut = 0;  // The checkpoint of that entry need not be finished.
  // Written by the replica, from version 8 on. It goes with `log_wait`.
  std::atomic<uint64_t> log_bytes = 0;
};

}  // namespace understudy::runtime
