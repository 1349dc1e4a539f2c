// mmap and its relatives.
#include <sys/mman.h>

#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/calls.h"
#include "runtime/memory/new_code.h"
#include "runtime/memory/shared_memory.h"

namespace understudy::runtime {
namespace {

constexpr int kAllProtections = PROT_READ | PROT_WRITE | PROT_EXEC;

AddressSpace& space_of(Thread& thread) {
  return *thread.process->memory;
}

AddressRange pages_at(Address start, uint64_t size, int out_of_range) {
  if (start % kPageSize != 0) fail(EINVAL);
  if (!is_guest_range(start, size)) fail(out_of_range);
  return {start, start + page_ceiling(size)};
}

AddressRange mapped_pages_at(Thread& thread, Address start, uint64_t size) {
  const AddressRange range = pages_at(start, size, ENOMEM);
  if (!space_of(thread).regions().covers(range)) fail(ENOMEM);
  return range;
}

AddressRange choose_range(const AddressSpace& space, Address hint, uint64_t size, int flags) {
  const Regions& regions = space.regions();
  if (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) {
    const AddressRange range = pages_at(hint, size, hint < kGuestStart ? EPERM : ENOMEM);
    if ((flags & MAP_FIXED_NOREPLACE) && !space.is_vacant(range)) fail(EEXIST);
    return range;
  }
  hint = page_floor(hint);
  if (is_guest_range(hint, size) && space.is_vacant({hint, hint + size})) {
    return {hint, hint + size};
  }
  std::optional<Address> start = regions.find_gap(size);
  if (flags & MAP_32BIT) {
    start = regions.find_gap_below(2 * kGiB, size, kGiB);
    if (start) start = std::min(*start, 2 * kGiB - size);
    if (start && (size > kGiB || !regions.is_free({*start, *start + size}))) start.reset();
  }
  if (!start) fail(ENOMEM);
  return {*start, *start + size};
}

// Trampolines are not the server's to change.
std::vector<Region> own_parts(const AddressSpace& space, AddressRange range) {
  std::vector<Region> parts = space.regions().within(range);
  std::erase_if(parts, [](const Region& part) { return part.kind == Region::kTrampolines; });
  return parts;
}

void attach_file(Thread& thread, int descriptor, uint64_t offset, Region& region) {
  File* file = find_file(thread, descriptor);
  if (!file) fail(EBADF);
  if (offset > INT64_MAX - region.range.size()) fail(EOVERFLOW);
  fs::Mappable mappable;
  checked(fs::open_mapping(*file, mappable));
  if (mappable.content && !may_keep(*mappable.content)) fail(ENFILE);
  region.may_write = !region.shared || mappable.may_write;
  if (!region.may_write && (region.protection & PROT_WRITE)) fail(EACCES);
  region.content = mappable.content;
  if (!region.content) return;
  if (region.is_data() || (region.protection & PROT_EXEC))
    checked(fs::await_mapped(thread, *region.content, offset, region.range.size()));
  region.offset = offset;
  region.file = Ref<Object>(file);
}

// More of the same, after the end of `part`.
Region extension_of(Region part, uint64_t more) {
  if (part.content) part.offset += part.range.size();
  part.range = {part.range.end, part.range.end + more};
  return part;
}

void set_on_fork(AddressSpace& space, Region part, Region::OnFork flag, bool is_set) {
  part.on_fork = static_cast<Region::OnFork>(is_set ? part.on_fork | flag : part.on_fork & ~flag);
  if (!has_mappings_for(space, part)) fail(EAGAIN);
  space.relabel(std::move(part));
}

Result advise(const Thread& thread, AddressSpace& space, const Region& part, int advice) {
  switch (advice) {
    case MADV_FREE:  // Left to the host, when the pages vanish would differ between replicas.
    case MADV_WIPEONFORK:
      if (part.content || (part.locked && advice == MADV_FREE)) return -EINVAL;
      advice == MADV_FREE ? space.discard(part) : set_on_fork(space, part, Region::kWipe, true);
      return 0;
    case MADV_DONTNEED:
      if (part.locked) return -EINVAL;
      space.discard(part);
      if (part.content) prepare_code(space, part);
      return 0;
    case MADV_REMOVE:
      if (!part.content || part.locked) return -EINVAL;
      if (!part.shared || !part.may_write) return -EACCES;
      fs::punch_hole(thread, *part.content, part.offset, part.range.size());
      return 0;
    case MADV_DONTFORK:
    case MADV_DOFORK:
      set_on_fork(space, part, Region::kDrop, advice == MADV_DONTFORK);
      return 0;
    case MADV_KEEPONFORK:
      set_on_fork(space, part, Region::kWipe, false);
      return 0;
    default:
      return unsupported(EINVAL, "madvise {}", advice);
  }
}

bool is_only_a_hint(int advice) {
  constexpr std::array kHints{
      MADV_NORMAL,      MADV_RANDOM,   MADV_SEQUENTIAL,  MADV_WILLNEED,      MADV_MERGEABLE,
      MADV_UNMERGEABLE, MADV_HUGEPAGE, MADV_DODUMP,      MADV_NOHUGEPAGE,    MADV_DONTDUMP,
      MADV_COLD,        MADV_PAGEOUT,  kMadviseCollapse, MADV_POPULATE_READ, MADV_POPULATE_WRITE};
  return std::find(kHints.begin(), kHints.end(), advice) != kHints.end();
}

}  // namespace

Result sys_mmap(Thread& thread, Address hint, uint64_t size, int protection, int flags,
                int descriptor, uint64_t offset) {
  const int type = flags & MAP_TYPE;
  if (size == 0 || offset % kPageSize != 0 || type == 0 || type > MAP_SHARED_VALIDATE) {
    return -EINVAL;
  }
  if (size > kGuestEnd || (flags & MAP_HUGETLB)) return -ENOMEM;
  if (type == MAP_SHARED_VALIDATE && (flags & MAP_SYNC)) return -EOPNOTSUPP;
  if (flags & MAP_GROWSDOWN) notice("not supported: growth of a MAP_GROWSDOWN mapping");
  AddressSpace& space = space_of(thread);
  Region region{.range = choose_range(space, hint, page_ceiling(size), flags),
                .protection = static_cast<uint8_t>(protection & kAllProtections),
                .kind = flags & MAP_STACK ? Region::kStack : Region::kPlain,
                .shared = type != MAP_PRIVATE,
                .locked = (flags & MAP_LOCKED) || space.locks_new_mappings};
  if ((flags & MAP_LOCKED) && !may_lock_at_all(thread)) return -EPERM;
  if (!(flags & MAP_ANONYMOUS)) attach_file(thread, descriptor, offset, region);
  if (region.shared && !region.content) {
    checked(allow_shared_memory());
    region.content = make<SharedMemory>(region.range.size());
  }
  region.untouched = region.protection == PROT_NONE && !region.content;
  checked(allow_mapping(thread, region));
  space.map(region);
  prepare_code(space, region);
  return static_cast<Result>(region.range.start);
}

Result sys_munmap(Thread& thread, Address start, uint64_t size) {
  if (size == 0) return -EINVAL;
  const AddressRange range = pages_at(start, size, EINVAL);
  if (!may_unmap(space_of(thread), range)) return -ENOMEM;
  space_of(thread).unmap(range);
  return 0;
}

Result sys_mprotect(Thread& thread, Address start, uint64_t size, int protection) {
  // The dynamic loader adds PROT_GROWSDOWN when it makes the stack executable.
  const bool whole_stack = protection & PROT_GROWSDOWN;
  protection &= ~PROT_GROWSDOWN;
  if (protection & ~kAllProtections) return -EINVAL;
  AddressSpace& space = space_of(thread);
  AddressRange range = mapped_pages_at(thread, start, size);
  if (whole_stack && size != 0) range.start = space.regions().find(start)->range.start;
  for (Region& part : own_parts(space, range)) {
    if ((protection & PROT_WRITE) && !part.may_write) return -EACCES;
    if (part.protection == protection) continue;
    Region changed = part;
    changed.protection = protection;
    changed.untouched = false;
    checked(allow_mapping(thread, changed));
    space.protect(std::move(part), protection);
    prepare_code(space, changed);
  }
  return 0;
}

Result sys_mremap(Thread& thread, Address start, uint64_t old_size, uint64_t size, int flags,
                  Address target) {
  if (flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED))
    return unsupported(EINVAL, "mremap flags {}", flags);
  if (flags == MREMAP_FIXED || size == 0 || size > kGuestEnd || old_size == 0) return -EINVAL;
  AddressSpace& space = space_of(thread);
  const AddressRange old = pages_at(start, old_size, EFAULT);
  const Region* region = space.regions().find(start);
  if (!region || region->range.end < old.end || region->kind == Region::kTrampolines)
    return -EFAULT;
  size = page_ceiling(size);
  Region kept = region->part({start, start + std::min(size, old.size())});
  const uint64_t more = size - kept.range.size();
  if (kept.offset > INT64_MAX - size) return -EINVAL;
  if (more != 0) checked(allow_growth(thread, kept, more));

  if (flags & MREMAP_FIXED) {
    const AddressRange wanted = pages_at(target, size, EINVAL);
    if (wanted.start < old.end && old.start < wanted.end) return -EINVAL;
  } else if (more == 0 ||
             (is_guest_range(start, size) && space.is_vacant({old.end, start + size}))) {
    target = start;
  } else {
    if (!(flags & MREMAP_MAYMOVE)) return -ENOMEM;
    target = choose_range(space, 0, size, 0).start;
  }
  if (target != start && !may_move(space)) return -ENOMEM;
  if (kept.range.end < old.end) {
    if (!may_unmap(space, {kept.range.end, old.end})) return -ENOMEM;
    space.unmap({kept.range.end, old.end});
  }
  if (target == start && more != 0 && !has_mappings_for(space, extension_of(kept, more))) {
    return -ENOMEM;
  }
  if (target != start) space.move(kept, target);
  kept.range = {target, target + kept.range.size()};
  if (more != 0) {
    const Region extension = extension_of(std::move(kept), more);
    space.map(extension);
    prepare_code(space, extension);
  }
  return static_cast<Result>(target);
}

Result sys_brk(Thread& thread, Address end) {
  AddressSpace& space = space_of(thread);
  const auto unchanged = static_cast<Result>(space.heap.end);
  if (end < space.heap.start || end > kGuestEnd) return unchanged;
  const Address old_top = page_ceiling(space.heap.end);
  const Address top = page_ceiling(end);
  if (top < old_top) {
    if (!may_unmap(space, {top, old_top})) return unchanged;
    space.unmap({top, old_top});
  }
  if (top > old_top) {
    const Region more{.range = {old_top, top},
                      .protection = PROT_READ | PROT_WRITE,
                      .locked = space.locks_new_mappings};
    if (!space.is_vacant(more.range) || allow_mapping(thread, more) != 0) return unchanged;
    space.map(more);
  }
  space.heap.end = end;
  return static_cast<Result>(end);
}

Result sys_madvise(Thread& thread, Address start, uint64_t size, int advice) {
  AddressSpace& space = space_of(thread);
  const AddressRange range = pages_at(start, size, ENOMEM);
  const bool is_mapped = space.regions().covers(range);
  if (!is_only_a_hint(advice)) {
    for (const Region& part : own_parts(space, range)) checked(advise(thread, space, part, advice));
  }
  return is_mapped ? 0 : -ENOMEM;
}

Result sys_mincore(Thread& thread, Address start, uint64_t size, Address resident) {
  const AddressRange range = mapped_pages_at(thread, start, size);
  const MutableBytes pages = guest::writable(resident, range.size() / kPageSize);
  std::fill(pages.begin(), pages.end(), 1);
  return 0;
}

// The log has made every store durable already.
Result sys_msync(Thread& thread, Address start, uint64_t size, int flags) {
  constexpr int kBoth = MS_ASYNC | MS_SYNC;
  if ((flags & ~(kBoth | MS_INVALIDATE)) || (flags & kBoth) == kBoth) return -EINVAL;
  mapped_pages_at(thread, start, size);
  return 0;
}

}  // namespace understudy::runtime
