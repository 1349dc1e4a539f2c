#include "runtime/checkpoint/space_restore.h"

#include "runtime/carrier/blame.h"
#include "runtime/carrier/host_memory.h"
#include "runtime/checkpoint/huge_page_repair.h"
#include "runtime/fs/losses.h"
#include "runtime/host/failure.h"
#include "runtime/kernel/paged_content.h"
#include "runtime/memory/new_code.h"

namespace understudy::runtime {
namespace {

using Pages = PageMap::Pages;

}  // namespace

void write_stored(const StoredPages& stored, AddressRange part, AddressSpace& target) {
  const Region& region = *target.regions().find(part.start);
  if (!region.paged()) {
    return target.fill(part.start, [&] {
      stored.read(part.start, {pointer_to(part.start), part.size()});
    });
  }
  std::array<uint8_t, kPageSize> page;
  for (Address at = part.start; at < part.end; at += kPageSize) {
    stored.read(at, page);
    PagedContent& file = *region.paged();
    const uint64_t offset = region.offset_of(at);
    if (!file.is_lost({offset, offset + kPageSize}) &&
        fs::unless_damaged([&] { file.bring_in(offset); })) {
      std::ranges::copy(page, pointer_to(at));
    } else {
      target.pager().restore_page(region, at, page);
    }
  }
}

SpaceRestore::~SpaceRestore() {
  or_fail([this] { finish(); });
}

void SpaceRestore::begin(const AddressSpace* mould) {
  AddressSpace& space = stored_.space();
  blame.note_owner(space.carrier().pid(), commons_.owners.at(&space));
  const AddressSpace::Differences differences = space.differences_from(mould);
  std::unique_lock lock(commons_.mutex);
  mapping_ = space.plan_restore(mould, differences);
  if (stored_.pooled_bytes() == 0 || !commons_.overflow.has_plenty_for(stored_.pooled_bytes())) {
    return space.carrier().call([this] {
      fill(&commons_.overflow);
      complete();
    });
  }
  lock.unlock();
  is_filling_ = true;
  space.carrier().begin_call([this] {
    fill(nullptr);
    commons_.alone([this] { complete(); });
  });
}

void SpaceRestore::finish() {
  if (std::exchange(is_filling_, false)) stored_.space().carrier().finish_call();
}

void SpaceRestore::complete() {
  AddressSpace& space = stored_.space();
  mapping_.clear();
  for (const AddressRange part : put_off_) write_stored(stored_, part, space);
  if (!put_off_.empty()) space.protect_restored();
  space.end_restore();
  prepare_restored_code(space);
}

// Discards what came from the mould where the space has no page, and returns the rest.
StoredPages::Slices SpaceRestore::keep_inherited() const {
  StoredPages::Slices inherited;
  if (moulded_.slices.empty()) return inherited;
  const PageMap page_map;
  for (const Address slice : moulded_.slices) {
    const Pages own = page_map.own_pages({slice, slice + kHugePageSize});
    const auto wanted = stored_.slices().find(slice);
    inherited[slice] = wanted == stored_.slices().end() ? Pages() : own & wanted->second;
    for_each_run(own & ~inherited[slice], slice, discard_on_host);
  }
  return inherited;
}

Pages SpaceRestore::find_different(Address slice, const Pages& inherited) const {
  Pages different;
  std::array<uint8_t, kPageSize> wanted;
  const auto is_as_stored = [&](Address page) {
    const auto held = moulded_.pooled.find(page);
    if (held != moulded_.pooled.end() && stored_.pooled_bytes() != 0)
      return held->second == stored_.in_pool(page);
    stored_.read(page, wanted);
    return std::memcmp(pointer_to(page), wanted.data(), kPageSize) == 0;
  };
  for_each_run(inherited, slice, [&](AddressRange run) {
    for (Address at = run.start; at < run.end; at += kPageSize) {
      different[StoredPages::number_of(at)] = !is_as_stored(at);
    }
  });
  return different;
}

void SpaceRestore::write(AddressRange run) {
  for (AddressRange part{0, run.start}; (part.start = part.end) < run.end;) {
    const Region& region = *stored_.space().regions().find(part.start);
    part.end = std::min(run.end, region.range.end);
    region.paged() ? put_off_.push_back(part) : write_stored(stored_, part, stored_.space());
  }
}

// What came from a mould stays shared only where it is the very page that was stored.
void SpaceRestore::fill(Overflow* overflow) {
  for (const auto& step : mapping_) step();
  StoredPages::Slices inherited = keep_inherited();
  uint64_t missing = 0;
  for (const auto& [slice, pages] : stored_.slices())
    missing += (pages & ~inherited[slice]).count();
  const bool is_short =
      overflow && missing >= kLeastPagesForDisk && Overflow::is_needed_for(missing * kPageSize);
  for (const auto& [slice, pages] : stored_.slices()) {
    const Pages held = inherited[slice];
    const bool is_own = held.none() && is_plain_memory(stored_.space(), slice);
    if (is_short && is_own && pages.count() >= kLeastPagesForDisk) {
      Bytes bytes(kHugePageSize);
      stored_.read(slice, bytes);
      overflow->take(stored_.space(), slice, bytes, pages);
      continue;
    }
    const bool huge = is_own && pages.count() >= kLeastPagesForHuge;
    if (huge) madvise(pointer_to(slice), kHugePageSize, MADV_HUGEPAGE);
    for_each_run((pages & ~held) | find_different(slice, held), slice,
                 [this](AddressRange run) { write(run); });
    if (huge) madvise(pointer_to(slice), kHugePageSize, MADV_NOHUGEPAGE);
  }
  if (put_off_.empty()) stored_.space().protect_restored();
}

}  // namespace understudy::runtime
