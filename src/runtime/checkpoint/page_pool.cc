#include "runtime/checkpoint/page_pool.h"

#include <algorithm>

namespace understudy::runtime {
namespace {

// A page tries a few neighbouring slots of one level, and then the same ones of the next. A wider
// level would displace fewer pages, but the volume's index takes 24 bytes of memory for each slot.
constexpr uint64_t kNarrowLevel = 1 << 17;
constexpr uint64_t kWideLevel = 1 << 20;
constexpr size_t kMostProcessesForNarrow = 150;
constexpr uint64_t kNeighbours = 8;

}  // namespace

PagePool::PagePool(uint64_t seed, size_t processes)
    : seed_(seed), level_slots_(processes > kMostProcessesForNarrow ? kWideLevel : kNarrowLevel) {}

std::pair<PoolSlot, bool> PagePool::place(ByteView page) {
  const XXH128_hash_t name = wide_hash_of(page, seed_);
  const uint64_t home = name.low64 % level_slots_;
  Shard& shard = shards_[home / kNeighbours % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  for (uint64_t attempt = 0;; ++attempt) {
    const uint64_t slot = attempt / kNeighbours * level_slots_ + (home ^ attempt % kNeighbours);
    INVARIANT(slot <= UINT32_MAX);
    const auto [held, is_new] = shard.names.try_emplace(slot, name);
    if (XXH128_isEqual(held->second, name)) return {slot, is_new};
  }
}

std::vector<PooledRun> PagePool::add(const std::vector<AddressRange>& pages, NewPages& fresh) {
  std::vector<PooledRun> runs;
  std::vector<iovec> lacking;
  runs.reserve(pages.size());
  for (const AddressRange range : pages) {
    auto& slots = runs.emplace_back(PooledRun{range.start}).slots;
    slots.reserve(range.size() / kPageSize);
    for (Address page = range.start; page < range.end; page += kPageSize) {
      const auto [slot, is_new] = place({pointer_to(page), kPageSize});
      slots.push_back(slot);
      if (!is_new) continue;
      fresh.slots.push_back(slot);
      lacking.push_back({pointer_to(page), kPageSize});
    }
  }
  fresh.parcel = staging_.put(lacking);
  return runs;
}

PooledRun PagePool::store(Address start, ByteView pages, volume::Draft& draft) {
  INVARIANT(pages.size() % kPageSize == 0);
  PooledRun run{start};
  for (; !pages.empty(); pages = pages.subspan(kPageSize)) {
    const auto [slot, is_new] = place(pages.first(kPageSize));
    run.slots.push_back(slot);
    if (is_new) draft.put(kPoolAttachment, slot * kPageSize, pages.first(kPageSize));
  }
  return run;
}

void PagePool::put(NewPages fresh, volume::Draft& draft) {
  std::array<uint8_t, 64 * kPageSize> buffer;
  for (auto slot = fresh.slots.begin(); fresh.parcel.size != 0;) {
    const MutableBytes pages =
        MutableBytes(buffer).first(std::min(buffer.size(), fresh.parcel.size));
    Staging::take(fresh.parcel, pages);
    for (size_t at = 0; at < pages.size(); at += kPageSize) {
      draft.put(kPoolAttachment, *slot++ * kPageSize, pages.subspan(at, kPageSize));
    }
  }
}

void PagePool::finish(volume::Draft& draft) const {
  std::vector<PoolSlot> used;
  for (const Shard& shard : shards_) {
    for (const auto& [slot, name] : shard.names) used.push_back(slot);
  }
  std::ranges::sort(used);
  uint64_t next = 0;
  for (const uint64_t slot : used) {
    if (next < slot) draft.clear(kPoolAttachment, {next * kPageSize, (slot - next) * kPageSize});
    next = slot + 1;
  }
}

}  // namespace understudy::runtime
