#include "runtime/checkpoint/memory_image.h"

#include "runtime/carrier/page_map.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kLeastToRepair = 64 * kMiB;
// Beyond any of these, a fork holds the process up for less time.
constexpr uint64_t kMostSearched = 512 * kMiB;
constexpr uint64_t kMostUnshared = 8 * kMiB;

}  // namespace

// Joining up pages that relatives share would give each of them a copy.
MemoryImage::MemoryImage(AddressSpace& space, bool is_favoured)
    : space_(space.id()),
      stacks_(space.park_stacks(is_favoured)),
      repairs_(is_favoured && space.regions().charged_bytes() >= kLeastToRepair &&
               !space.has_relatives()),
      family_(space.family() ? space.family()->id() : 0) {}

void MemoryImage::capture(AddressSpace& space, PagePool* pool) {
  space.barrier().close_views();
  regions_ = space.regions().snapshot();
  has_folded_stacks_ = space.has_folded_stacks();
  on_disk_ = space.on_disk();
  const bool is_plain = !stacks_ && !has_folded_stacks_ && on_disk_.empty();
  if (const auto pages = pool && is_plain ? list_pages_if_few() : std::nullopt) {
    layout_ = encode(SpaceLayout{regions_->encoded, pool->add(*pages, fresh_)});
    regions_.reset();
    return space.regions().forget_snapshot();
  }
  frozen_ = Carrier::fork();
  if (stacks_) stacks_->include_in_forks();
  if (repairs_) repair_ = std::make_unique<HugePageRepair>(*frozen_);
}

std::optional<std::vector<AddressRange>> MemoryImage::list_pages_if_few() const {
  uint64_t mapped = 0;
  for (const auto& stretch : regions_->private_memory) mapped += stretch.range.size();
  if (mapped > kMostSearched) return std::nullopt;
  const PageMap page_map;
  PageMap::Census census;  // Of the huge page that ends at `known_until`.
  Address known_until = 0;
  std::vector<AddressRange> runs;
  uint64_t own = 0;
  uint64_t unshared = 0;
  for (const auto& stretch : regions_->private_memory) {
    for (Address page = stretch.range.start; page < stretch.range.end; page += kPageSize) {
      if (page >= known_until) {
        known_until = (page & -kHugePageSize) + kHugePageSize;
        census = page_map.census({known_until - kHugePageSize, known_until});
        own += census.own.count() * kPageSize;
        unshared += census.unshared.count() * kPageSize;
        if (own > kLargestSmallSpace || unshared > kMostUnshared) return std::nullopt;
      }
      if (!census.own[page % kHugePageSize / kPageSize]) continue;
      if (!stretch.readable) return std::nullopt;
      if (!stretch.over_file && is_zero_page(page)) continue;
      if (runs.empty() || runs.back().end != page) runs.push_back({page, page});
      runs.back().end += kPageSize;
    }
  }
  return runs;
}

void MemoryImage::attach_to(volume::Draft& draft, PagePool* pool) {
  if (frozen_) {
    pool_of_frozen_ = pool;
    frozen_->call([this, target = &draft] { attach_frozen(*target); });
    layout_ = encode(SpaceLayout{regions_->encoded, std::exchange(pooled_, {})});
    frozen_.reset();
    stacks_.reset();
    regions_.reset();
    if (repair_) repair_->begin(std::move(maybe_dense_));
  } else {
    PagePool::put(std::exchange(fresh_, {}), draft);
  }
  draft.attach(attachment_of_layout(space_), 0, std::exchange(layout_, {}));
}

void MemoryImage::attach_frozen(volume::Draft& draft) {
  if (has_folded_stacks_) HostMappings::make_all_readable();
  const PageMap page_map(on_disk_);
  for (const RegionsSnapshot::Stretch& stretch : regions_->private_memory) {
    const auto [start, end] = stretch.range;
    if (!stretch.readable) {
      must(mprotect(pointer_to(start), end - start, PROT_READ), "cannot read the server's memory");
    }
    for (AddressRange piece{start, start}; (piece.start = piece.end) < end;) {
      piece.end = std::min(end, (piece.start & -kHugePageSize) + kHugePageSize);
      if (stacks_ && stacks_->covers(piece.start)) {
        for (const auto& [at, bytes] : stacks_->take_copy(piece.start))
          attach_pages(draft, at, bytes);
      } else {
        attach_own(draft, piece, page_map.own_pages(piece), stretch.over_file);
      }
    }
  }
}

void MemoryImage::attach_own(volume::Draft& draft, AddressRange piece, PageMap::Pages pages,
                             bool over_file) {
  if (pages.none()) return;
  if (!over_file && piece.size() == kHugePageSize && pages.count() >= kLeastPagesForHuge) {
    maybe_dense_.push_back(piece.start);
  }
  for (size_t page = 0; page < pages.size() && !over_file; ++page) {
    if (pages[page] && is_zero_page(piece.start + page * kPageSize)) pages.reset(page);
  }
  for_each_run(pages, piece.start, [&](AddressRange run) {
    attach_pages(draft, run.start, {pointer_to(run.start), run.size()});
  });
}

void MemoryImage::attach_pages(volume::Draft& draft, Address start, ByteView pages) {
  if (!pool_of_frozen_) return draft.attach(attachment_of_pages(space_), start, pages);
  pooled_.push_back(pool_of_frozen_->store(start, pages, draft));
}

}  // namespace understudy::runtime
