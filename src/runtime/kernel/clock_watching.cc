#include "runtime/kernel/clock_watching.h"

#include "runtime/host/host.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

// Readings. A prime, so that no loop always has the leap outside what it times.
constexpr uint32_t kBetweenLeaps = 7;
// A yield costs the thread one entry, so this far apart they cost about a hundredth of its time.
constexpr Duration kBetweenYields = 50ms;
constexpr uint32_t kMostPatience = 1 << 16;

void yield(Thread& thread) {
  ClockWatching& watching = thread.clock_watching;
  const Duration now = host.clocks.monotonic();
  const Duration since = now - std::exchange(watching.yielded_at, now);
  watching.patience =
      std::clamp<int64_t>(watching.patience * kBetweenYields / since, ClockWatching::kLeastPatience,
                          std::min(2 * watching.patience, kMostPatience));
  watching.readings = 0;
  spend_share(thread);
}

}  // namespace

void note_reading(Thread& thread, Reading how) {
  ClockWatching& watching = thread.clock_watching;
  const uint64_t calls = thread.ticket - std::exchange(watching.ticket, thread.ticket);
  if (calls > (how == Reading::kByCall ? 1 : 0)) watching.readings = 0;
  ++watching.readings;
  host.clocks.jitter(host.random);
  if (watching.readings % kBetweenLeaps == 0) host.clocks.leap();
  if (watching.readings >= watching.patience) yield(thread);
}

}  // namespace understudy::runtime
