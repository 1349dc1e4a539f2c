#include "runtime/checkpoint/stored_pages.h"

#include <algorithm>

namespace understudy::runtime {

void require_mapped(const AddressSpace& space, Address start, uint64_t size) {
  if (!is_guest_range(start, size) || !space.regions().covers({start, start + size})) {
    throw volume::Damaged("the checkpoint has memory at {:#x}, which is not mapped", start);
  }
}

const volume::Pointer& StoredPool::find(PoolSlot slot) {
  const volume::Pointer*& block = by_slot_[slot];
  if (!block)
    block = &blocks_.emplace_back(volume_.find_attached(kPoolAttachment, slot * kPageSize));
  if (block->address == 0) throw volume::Damaged("the checkpoint's pool lacks page {}", slot);
  return *block;
}

std::vector<volume::Pointer> StoredPool::found_in_order() const {
  std::vector<volume::Pointer> blocks(blocks_.begin(), blocks_.end());
  std::ranges::sort(blocks, {}, &volume::Pointer::address);
  return blocks;
}

StoredPages::StoredPages(AddressSpace& space, StoredPool& pool)
    : space_(space), volume_(pool.volume()) {
  const Bytes encoded = volume_.read_attachment(attachment_of_layout(space.id()));
  const auto layout = decode<SpaceLayout>(encoded);
  size_t count = 0;
  for (const PooledRun& run : layout.pooled) count += run.slots.size();
  pooled_.reserve(count);
  for (const PooledRun& run : layout.pooled) {
    add(run.start, run.slots.size() * kPageSize);
    for (size_t i = 0; i < run.slots.size(); ++i) {
      pooled_.emplace_hint(pooled_.end(), run.start + i * kPageSize, &pool.find(run.slots[i]));
    }
  }
  for (const auto& [start, size] : volume_.attachment_extents(attachment_of_pages(space.id()))) {
    require_mapped(space, start, size);
    add(start, size);
  }
}

void StoredPages::add(Address start, uint64_t size) {
  PageMap::Pages* pages = nullptr;
  for (Address at = start; at < start + size; at += kPageSize) {
    if (!pages || number_of(at) == 0) pages = &slices_[at & -kHugePageSize];
    pages->set(number_of(at));
  }
}

bool StoredPages::has(Address page) const {
  const auto slice = slices_.find(page & -kHugePageSize);
  return slice != slices_.end() && slice->second[number_of(page)];
}

const volume::Pointer* StoredPages::in_pool(Address page) const {
  const auto found = pooled_.find(page);
  return found == pooled_.end() ? nullptr : found->second;
}

uint64_t StoredPages::hash_at(Address page) const {
  const volume::Pointer* const block = in_pool(page);
  return block ? block->hash : volume_.find_attached(attachment_of_pages(space_.id()), page).hash;
}

void StoredPages::read(Address start, MutableBytes into) const {
  if (pooled_.empty())
    return volume_.read_attachment(attachment_of_pages(space_.id()), start, into);
  for (; !into.empty(); start += kPageSize, into = into.subspan(kPageSize)) {
    if (const volume::Pointer* block = in_pool(start)) {
      volume_.read_attached(*block, into.first(kPageSize));
    } else {
      std::ranges::fill(into.first(kPageSize), 0);
    }
  }
}

}  // namespace understudy::runtime
