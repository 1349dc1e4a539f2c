#include "runtime/checkpoint/memory_image.h"

#include <sys/prctl.h>

#include "runtime/carrier/page_map.h"
#include "runtime/host/host.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kLeastToRepair = 64 * kMiB;

bool is_zero(Address page) {
  return is_all_zeros({page, page + kPageSize});
}

void restore_pages(const Region& part, volume::Volume& volume, volume::AttachmentId id) {
  const auto [start, end] = part.range;
  if (!part.paged()) return volume.read_attachment(id, start, {pointer_to(start), end - start});
  Bytes piece;
  for (Address at = start; at < end; at += piece.size()) {
    piece.resize(std::min(end - at, kMiB));
    volume.read_attachment(id, at, piece);
    std::memcpy(pointer_to(at), piece.data(), piece.size());
  }
}

}  // namespace

MemoryImage::MemoryImage(AddressSpace& space)
    : carrier_(space.carrier()),
      id_(space.id()),
      regions_(space.regions().snapshot()),
      stacks_(space.park_stacks()),
      has_folded_stacks_(space.has_folded_stacks()) {
  // Joining up pages that relatives share would give each of them a copy.
  const bool repairs = space.regions().charged_bytes() >= kLeastToRepair && !space.has_relatives();
  carrier_.leave_errand([this, repairs] {
    frozen_ = Carrier::fork();
    if (stacks_) stacks_->include_in_forks();
    if (repairs) repair_.emplace();
  });
}

void MemoryImage::attach_to(volume::Draft& draft) {
  carrier_.finish_errand();
  frozen_->call([this, target = &draft] { attach_frozen(*target); });
  frozen_.reset();
  stacks_.reset();
  if (repair_) repair_->begin(std::move(full_huge_pages_));
}

void MemoryImage::attach_frozen(volume::Draft& draft) {
  if (has_folded_stacks_) HostMappings::make_all_readable();
  const PageMap page_map;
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
  if (!over_file && pages.count() >= pages.size() / 2) {
    full_huge_pages_.push_back(piece.start & -kHugePageSize);
  }
  for (size_t page = 0; page < pages.size() && !over_file; ++page) {
    if (pages[page] && is_zero(piece.start + page * kPageSize)) pages.reset(page);
  }
  for_each_run(pages, piece.start, [&](AddressRange run) {
    draft.attach(id_, run.start, {pointer_to(run.start), run.size()});
  });
}

void restore_memory(AddressSpace& space, volume::Volume& volume) {
  const auto extents = volume.attachment_extents(space.id());
  uint64_t stored = 0;
  for (const auto& [start, size] : extents) stored += size;
  // A huge page around each touched one would fill in all the rest, which is slow and may not fit.
  const bool sparse = space.regions().charged_bytes() > std::min(memory_size(), 2 * stored + kGiB);
  space.carrier().call([&] {
    const bool suspend_huge_pages = sparse && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0;
    if (suspend_huge_pages) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    space.restore([&] {
      for (const auto& [start, size] : extents) {
        if (!is_guest_range(start, size) || !space.regions().covers({start, start + size})) {
          throw volume::Damaged("the checkpoint has memory at {:#x}, which is not mapped", start);
        }
        for (const Region& part : space.regions().within({start, start + size})) {
          restore_pages(part, volume, space.id());
        }
      }
    });
    if (suspend_huge_pages) prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
  });
}

}  // namespace understudy::runtime
