#include "runtime/fs/loads.h"

#include "runtime/fs/losses.h"
#include "runtime/fs/parking.h"
#include "runtime/host/aside.h"
#include "runtime/host/failure.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"

namespace understudy::runtime::fs {
namespace {

// Reads that threads wait for queue behind these.
constexpr uint64_t kMostUnitsAhead = 32 * kMiB / volume::kBlockSize;
constexpr uint64_t kMostUnitsToWarmUp = kMostUnitsAhead / 4;
// A replica that is in step has its new era by then.
constexpr Duration kTimeForAnEra = 250ms;
constexpr size_t kMostPlacesInAnEntry = 4096;
constexpr Duration kTimeBetweenProbes = 50ms;
constexpr size_t kMostPlacesForAProbe = 64;

constexpr uint64_t kSweptBlocks = 256 * kMiB / volume::kBlockSize;
constexpr Duration kTimeBetweenSweeps = 5s;  // Of one range.

Loads* instance = nullptr;

void tell_of_loads(std::vector<Portion> portions, bool were_cached) {
  or_fail(
      [&] { send_outcome(Loaded{.portions = std::move(portions), .were_cached = were_cached}); });
}

void tell_of_doubts(std::vector<Portion> portions, std::vector<volume::BlockName> blocks) {
  or_fail([&] {
    send_outcome(Unsound{Unsound::Finder::kLoader, std::move(blocks), std::move(portions)});
  });
}

}  // namespace

Loads::Loads(volume::Store& store)
    : store_(store), loader_(store, tell_of_loads, tell_of_doubts), warm_up_(warm_set()) {}

void Loads::watch_reads() {
  store_.file().watch_reads(*this);
  if (store_.tree().has_losses()) report_losses();
}

Portion& Loads::slot_for(const Portion& portion) {
  const uint64_t sum = portion.object * 8191 + portion.first + static_cast<uint64_t>(portion.kind);
  return begun_[(sum * 0x9e3779b97f4a7c15 >> 40) % begun_.size()];
}

void Loads::load(const Portion& portion) {
  slot_for(portion) = portion;
  loader_.load(portion);
}

void Loads::read_ahead(const Portion& portion) {
  const Aside aside;
  if (volume::tag_of(portion.object) != 0) return;  // It has not been traced.
  const WarmSet& warm = warm_set();
  if (warm.cold_part(portion).count == 0 && !warm.would_forget(asked_eras_, portion)) return;
  if (loader_.backlog() >= kMostUnitsAhead) return;
  if (slot_for(portion) != portion) load(portion);
}

bool Loads::sweeps(volume::Inode file, uint64_t block) {
  if (loader_.scattered() != file) return false;
  const Portion range{Portion::Kind::kContent, file, block - block % kSweptBlocks, kSweptBlocks};
  if (loader_.is_sweeping()) return swept_.back().first == range;
  const Instant now = Clock::now();
  while (!swept_.empty() && now - swept_.front().second > kTimeBetweenSweeps) swept_.pop_front();
  if (std::ranges::count(swept_, range, &std::pair<Portion, Instant>::first) != 0) return false;
  swept_.emplace_back(range, now);
  loader_.sweep(range);
  return true;
}

// Were this told, the primary would log it again, without end.
void Loads::will_be_logged(const Portion& portion) {
  if (std::exchange(slot_for(portion), portion) != portion) loader_.load_quietly(portion);
}

void Loads::was_logged(const Portion& portion) {
  will_be_logged(portion);
  slot_for(portion) = {};
}

void Loads::warm_up(bool is_behind) {
  const Aside aside;
  if (!is_behind) warm_up_.stop();
  if (!warm_up_.is_due() || Clock::now() < warm_up_from_) return;
  for (size_t steps = kMostPlacesInAnEntry;
       steps > 0 && warm_up_.is_due() && loader_.backlog() < kMostUnitsToWarmUp; --steps) {
    const Portion portion = warm_up_.next();
    if (warm_set().would_forget(asked_eras_, portion)) loader_.load_quietly(portion);
  }
}

void Loads::probe() {
  const Aside aside;
  if (host.clocks.monotonic() - probed_at_ < kTimeBetweenProbes) return;
  probed_at_ = host.clocks.monotonic();
  doubt(loader_.take_missed());
  const WarmSet& warm = warm_set();
  for (size_t tries = 0; tries < kMostPlacesForAProbe; ++tries) {
    const Portion portion = warm.at((++probes_ * 0x9e3779b97f4a7c15 >> 32) * warm.places() >> 32);
    if (portion.count == 0 || portion.kind != Portion::Kind::kContent) continue;
    return loader_.probe({portion.kind, portion.object, portion.first, 1});
  }
}

void Loads::may_wait(const volume::Place& first, size_t blocks, volume::Cached cached) {
  const Aside aside;
  vitals().reads_disk.store(true, std::memory_order_relaxed);
  if (cached != volume::Cached::kNo) return;
  const std::vector<Portion> portions = volume::portions_with(first, blocks);
  for (const Portion& portion : portions) doubt(portion);
  if (portions.empty()) return;
  if (!loader_.is_loading_any_of(portions.front())) {
    if (const auto around = warm_up_.missed(portions.front())) loader_.load_quietly(*around);
  }
  if (portions.front().overlaps(reading_) && reading_.count > blocks) {
    loader_.load_quietly(std::exchange(reading_, {}));
  }
}

void Loads::doubt(const Portion& missing) {
  Eras eras = warm_set().eras_without(missing);
  if (eras.empty() || warm_set().would_forget(asked_eras_, missing) ||
      loader_.is_loading_any_of(missing)) {
    return;
  }
  raise_eras(asked_eras_, eras);
  if (!warm_up_.is_due()) warm_up_from_ = Clock::now() + kTimeForAnEra;
  warm_up_.begin();
  send_outcome(Loaded{.eras = std::move(eras)});
}

void Loads::has_read() {
  vitals().reads_disk.store(false, std::memory_order_relaxed);
}

void Loads::found_unsound(volume::Address address) {
  await_fate_of(store_.tree().name_of(address).value());
}

void start_loads(volume::Store& store) {
  instance = new Loads(store);
}

Loads& loads() {
  return *instance;
}

}  // namespace understudy::runtime::fs
