#include "runtime/fs/parking.h"

#include <map>
#include "volume/knobs.h"

#include "runtime/fs/loads.h"
#include "runtime/fs/losses.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime::fs {
namespace {

// What one call needs may not all be warm at once. After this many tries, it just reads.
constexpr uint32_t kMostParks = 64;
constexpr uint64_t kMostUnitsAwaited = 1024;

auto& warm = *new WarmSet;
auto& waiters = *new std::map<Portion, WaitQueue>;
auto& newly_wanted = *new std::vector<Portion>;

}  // namespace

Result await_portion(Thread& thread, const Portion& portion) {
  if (portion.count == 0) return 0;
  Portion cold = warm.use(portion);
  // A lone thread holds nobody up, and would only lose an entry's time at each wrong guess.
  if (cold.count == 0 || kernel.threads.size() == 1 || thread.call.parks == kMostParks) return 0;
  ++thread.call.parks;
  cold.count = std::min(cold.count, kMostUnitsAwaited);
  mark("park", int(cold.kind), cold.object, cold.first, cold.count);
  want_portion(cold);
  return block_on(thread, waiters.at(cold), kBlockedNoSignals);
}

void want_portion(const Portion& portion) {
  if (!waiters.try_emplace(portion).second) return;
  newly_wanted.push_back(portion);
  loads().load(portion);
}

void note_written(const Portion& portion) {
  warm.add(portion, true);
}

const WarmSet& warm_set() {
  return warm;
}

void take_loaded(const Loaded& loaded) {
  change_losses(loaded.lost, loaded.found);
  for (auto [lot, era] : loaded.eras) mark("era", int(lot), era);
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
