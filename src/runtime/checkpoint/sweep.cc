#include "runtime/checkpoint/sweep.h"

#include <algorithm>

#include "runtime/checkpoint/memory_hash.h"
#include "runtime/host/host.h"
#include "runtime/host/replica.h"

namespace understudy::runtime {
namespace {

// It takes this part of the server's time, the second too once the log's room is gone, and at most
// so much at once.
constexpr int kShare = 32;
constexpr int kHurriedShare = 4;
constexpr Duration kMostAtOnce = 5ms;

constexpr size_t kRowsPerStep = 32;
constexpr Duration kKeyCost = 20ns;
constexpr Duration kRowCost = 1us;
constexpr Duration kEncodedKibCost = 300ns;

// In a crowd, each small process hashes its own memory on another core, before it next runs.
constexpr size_t kCrowd = 16;
constexpr Duration kErrandCost = 125us;
// About what each takes there. However hurried a sweep is, it so needs one more core.
constexpr Duration kTimeBetweenErrands = 2ms;

bool is_small(const Regions& regions) {
  return regions.mapped_bytes() <= kGiB &&
         std::min(regions.data_bytes(), regions.charged_bytes()) <= 32 * kMiB;
}

}  // namespace

// Input passes from the runtime's buffers into the server's memory, so those come first.
Sweep::Sweep(Worker& helper, uint64_t log_room)
    : helper_(helper),
      began_after_(host.entry),
      log_room_(log_room),
      paid_until_(host.clocks.real()) {
  for (const StateTable& table : state_tables()) {
    steps_.emplace_back([this, &table] { return divide(table); });
  }
  steps_.emplace_back([this] { return list_memory(); });
}

Sweep::~Sweep() {
  is_abandoned_ = true;
  while (const uint32_t left = jobs_) wait_while_equal(jobs_, left);
}

Duration Sweep::share_of(Duration time) const {
  const auto percent = static_cast<int64_t>(100 * logged_ / (log_room_ + 1));
  return time / kShare + time / kHurriedShare / 100 * percent;
}

void Sweep::advance(uint64_t entry_bytes) {
  logged_ = std::min(logged_ + entry_bytes, log_room_);
  const Duration passed = host.clocks.real() - std::exchange(paid_until_, host.clocks.real());
  credit_ += std::clamp<Duration>(share_of(passed), 0ns, kMostAtOnce);
  while (credit_ > 0ns && !steps_.empty()) {
    const Step step = std::move(steps_.front());
    steps_.pop_front();
    credit_ -= step();
  }
}

// Sorting a long table's keys would take too long for one step.
Duration Sweep::divide(const StateTable& table) {
  const std::vector<uint64_t> keys = table.keys();
  std::vector<std::vector<uint64_t>> lots(keys.size() / kRowsPerStep + 1);
  for (const uint64_t key : keys) lots[hash_of({}, key) % lots.size()].push_back(key);
  for (std::vector<uint64_t>& lot : lots) {
    steps_.emplace_front([this, &table, lot = std::move(lot)] { return hash_rows(table, lot); });
  }
  return std::ssize(keys) * kKeyCost;
}

Duration Sweep::hash_rows(const StateTable& table, std::vector<uint64_t> keys) {
  std::ranges::sort(keys);
  Bytes encoded;
  Writer writer(encoded);
  for (const uint64_t key : keys) table.save(key, writer);
  sum_ += hash_of(encoded);
  return std::ssize(keys) * kRowCost + std::ssize(encoded) * kEncodedKibCost / int64_t{kKiB};
}

Duration Sweep::list_memory() {
  for (const auto& each : SharedMemory::all()) {
    steps_.emplace_back([this, number = each.first] { return hash_shared(number, 0); });
  }
  for (const auto& each : AddressSpace::all()) {
    steps_.emplace_back([this, id = each.first] { return hash_space(id, 0); });
  }
  steps_.emplace_back([this] { return report(); });
  return std::ssize(steps_) * kKeyCost;
}

Duration Sweep::hash_shared(int32_t number, uint64_t from) {
  const auto found = SharedMemory::all().find(number);
  if (found == SharedMemory::all().end()) return kKeyCost;
  const MemoryHash part = hash_shared_memory(*found->second, from);
  sum_ += part.sum;
  if (part.rest) steps_.emplace_front([=, this] { return hash_shared(number, *part.rest); });
  return part.cost;
}

Duration Sweep::hash_space(uint32_t id, Address from) {
  const auto found = AddressSpace::all().find(id);
  if (found == AddressSpace::all().end()) return kKeyCost;
  AddressSpace* const space = found->second;
  if (AddressSpace::all().size() >= kCrowd && is_small(space->regions())) {
    space->carrier().leave_errand([=, this] {
      if (!is_abandoned_) sum_ += hash_private_memory(*space, from, Duration::max()).sum;
    });
    space->carrier().hurry_errand();
    have_help([carrier = &space->carrier()] { carrier->finish_errand(); });
    return std::max(kErrandCost, share_of(kTimeBetweenErrands));
  }
  MemoryHash part;
  space->carrier().call([&] { part = hash_private_memory(*space, from, credit_); });
  sum_ += part.sum;
  if (part.rest) steps_.emplace_front([=, this] { return hash_space(id, *part.rest); });
  return part.cost;
}

Duration Sweep::report() {
  have_help([this, end = DigestAt{host.entry, host.digest.value()}] {
    if (!is_abandoned_) send_outcome(Swept{began_after_, end.index, sum_ + end.digest});
  });
  return {};
}

void Sweep::have_help(std::function<void()> job) {
  ++jobs_;
  helper_.submit([&jobs = jobs_, job = std::move(job)] {
    job();
    if (--jobs == 0) wake_waiters(jobs);
  });
}

}  // namespace understudy::runtime
