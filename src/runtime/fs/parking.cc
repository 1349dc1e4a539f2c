#include "runtime/fs/parking.h"

#include <map>

#include "runtime/fs/loads.h"
#include "runtime/fs/losses.h"
#include "runtime/fs/store.h"
#include "runtime/host/aside.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "volume/pool.h"
#include "volume/tree.h"
#include "volume/whereabouts.h"

namespace understudy::runtime::fs {
namespace {

// What one call needs may not all be warm at once. After this many tries, it just reads.
constexpr uint32_t kMostParks = 64;
constexpr uint64_t kMostUnitsAwaited = 1024;

auto& warm = *new WarmSet;
auto& waiters = *new std::map<Portion, WaitQueue>;
auto& newly_wanted = *new std::vector<Portion>;

// A hole is on no disk, and a warm index shows where those are. A park takes a commit, so on a slow
// log the first writes to sparse files would use up a server's workers.
bool lacks_only_holes(const Portion& cold) try {
  using volume::kBlockSize;
  if (cold.kind != Portion::Kind::kContent || cold.object >= volume::Pool::kCounts) return false;
  const Portion index =
      Portion::of_index(cold.object, cold.first * kBlockSize, cold.end() * kBlockSize);
  if (cold.count > kMostUnitsAwaited || warm.cold_part(index).count != 0) return false;
  return std::ranges::all_of(
      store().whereabouts_of(cold.object).runs(cold.first, cold.end()), [&](const auto& run) {
        return warm.cold_part({cold.kind, cold.object, run.first, run.count}).count == 0;
      });
} catch (const volume::Lost&) {
  return false;
}

Result await_cold(Thread& thread, Portion cold) {
  expect_replicated();
  // A lone thread holds nobody up, and would only lose an entry's time at each wrong guess.
  if (cold.count == 0 || kernel.threads.size() == 1 || thread.call.parks == kMostParks) return 0;
  ++thread.call.parks;
  cold.count = std::min(cold.count, kMostUnitsAwaited);
  want_portion(cold);
  return block_on(thread, waiters.at(cold), kBlockedNoSignals);
}

}  // namespace

Result await_portion(Thread& thread, const Portion& portion) {
  if (portion.count == 0) return 0;
  if (!store().leads_elsewhere(portion)) {
    const Portion cold = warm.use(portion);
    return cold.count != 0 && lacks_only_holes(cold) ? 0 : await_cold(thread, cold);
  }
  return await_traced(
      thread, [&](const IsAtHand& is_at_hand) { return store().trace(portion, is_at_hand); });
}

Result await_traced(Thread& thread, const std::function<bool(const IsAtHand&)>& trace) {
  Result parked = 0;
  try {
    trace([&](const Portion& portion) {
      if (parked != 0) return is_warm_or_wanted(portion);
      parked = portion.count != 0 ? await_cold(thread, warm.use(portion)) : 0;
      return parked == 0;
    });
  } catch (const volume::Lost&) {
    // The call will meet that itself.
  }
  return parked;
}

Result yield_call(Thread& thread) {
  thread.call.parks = 0;
  thread.call.deadline = host.clocks.monotonic();
  return kBlockedNoSignals;
}

bool is_warm_or_wanted(const Portion& portion) {
  const Portion cold = warm.cold_part(portion);
  if (cold.count != 0) want_portion(cold);
  return cold.count == 0;
}

void want_portion(const Portion& portion) {
  expect_replicated();
  if (!waiters.try_emplace(portion).second) return;
  newly_wanted.push_back(portion);
  loads().load(portion);
}

void note_written(const Portion& portion) {
  expect_replicated();
  warm.add(portion, true);
}

const WarmSet& warm_set() {
  return warm;
}

void take_loaded(const Loaded& loaded) {
  change_losses(loaded.lost, loaded.found);
  warm.begin_eras(loaded.eras);
  for (const Portion& portion : loaded.portions) {
    warm.add(portion);
    loads().was_logged(portion);
    if (auto waiting = waiters.extract(portion)) waiting.mapped().wake_all();
  }
}

std::vector<Portion> take_wanted() {
  return std::exchange(newly_wanted, {});
}

std::vector<Portion> all_wanted() {
  std::vector<Portion> all;
  all.reserve(waiters.size());
  for (const auto& [portion, threads] : waiters) all.push_back(portion);
  return all;
}

void save_parking(Writer& writer) {
  writer(warm, waiters);
}

void load_parking(Reader& reader) {
  reader(warm, waiters);
}

}  // namespace understudy::runtime::fs
