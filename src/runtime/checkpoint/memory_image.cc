#include "runtime/checkpoint/memory_image.h"

#include "runtime/carrier/page_map.h"
#include "runtime/checkpoint/attachments.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kLeastToRepair = 64 * kMiB;
// Closing so much takes a while, which the processes had better spend side by side.
constexpr uint64_t kLeastToHurry = 64 * kMiB;

}  // namespace

MemoryImage::MemoryImage(AddressSpace& space, bool is_favoured)
    : carrier_(space.carrier()),
      id_(attachment_of(space)),
      regions_(space.regions().snapshot()),
      stacks_(space.park_stacks(is_favoured)),
      has_folded_stacks_(space.has_folded_stacks()),
      on_disk_(space.on_disk()) {
  // Joining up pages that relatives share would give each of them a copy.
  const bool repairs =
      is_favoured && space.regions().charged_bytes() >= kLeastToRepair && !space.has_relatives();
  StoreBarrier::Closing closing = space.barrier().close_views();
  carrier_.leave_errand([this, repairs, close_views = std::move(closing.errand)] {
    close_views();
    frozen_ = Carrier::fork();
    if (stacks_) stacks_->include_in_forks();
    if (repairs) repair_.emplace(*frozen_);
  });
  if (closing.bytes >= kLeastToHurry) carrier_.hurry_errand();
}

void MemoryImage::attach_to(volume::Draft& draft) {
  carrier_.finish_errand();
  frozen_->call([this, target = &draft] { attach_frozen(*target); });
  frozen_.reset();
  stacks_.reset();
  if (repair_) repair_->begin(std::move(maybe_dense_));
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
          draft.attach(id_, at, bytes);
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
    draft.attach(id_, run.start, {pointer_to(run.start), run.size()});
  });
}

}  // namespace understudy::runtime
