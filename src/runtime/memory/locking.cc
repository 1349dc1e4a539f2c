// mlock and its relatives. They only keep the books: see may_lock_at_all().
#include <sys/mman.h>

#include "runtime/kernel/process.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/calls.h"

namespace understudy::runtime {
namespace {

AddressRange pages_around(Address start, uint64_t size) {
  if (start + size < start) fail(EINVAL);
  if (size != 0 && !is_guest_range(start, size)) fail(ENOMEM);
  return {page_floor(start), size == 0 ? page_floor(start) : page_ceiling(start + size)};
}

Result set_locked(AddressSpace& space, const std::vector<Region>& parts, bool locked) {
  for (Region part : parts) {
    if (std::exchange(part.locked, locked) == locked) continue;
    if (!has_mappings_for(space, part)) return -ENOMEM;
    space.relabel(std::move(part));
  }
  return 0;
}

Result set_locked(AddressSpace& space, AddressRange range, bool locked) {
  if (!space.regions().covers(range)) return -ENOMEM;
  return set_locked(space, space.regions().within(range), locked);
}

}  // namespace

Result sys_mlock(Thread& thread, Address start, uint64_t size) {
  if (!may_lock_at_all(thread)) return -EPERM;
  AddressSpace& space = *thread.process->memory;
  const AddressRange range = pages_around(start, size);
  uint64_t total = space.regions().locked_bytes() + range.size();
  for (const Region& part : space.regions().within(range)) {
    if (part.locked) total -= part.range.size();
  }
  return may_have_locked(thread, total) ? set_locked(space, range, true) : -ENOMEM;
}

Result sys_mlock2(Thread& thread, Address start, uint64_t size, int flags) {
  return flags & ~MLOCK_ONFAULT ? -EINVAL : sys_mlock(thread, start, size);
}

Result sys_munlock(Thread& thread, Address start, uint64_t size) {
  return set_locked(*thread.process->memory, pages_around(start, size), false);
}

Result sys_mlockall(Thread& thread, int flags) {
  constexpr int kTimes = MCL_CURRENT | MCL_FUTURE;
  if (!(flags & kTimes) || (flags & ~(kTimes | MCL_ONFAULT))) return -EINVAL;
  if (!may_lock_at_all(thread)) return -EPERM;
  AddressSpace& space = *thread.process->memory;
  const bool current = flags & MCL_CURRENT;
  if (current && !may_have_locked(thread, space.regions().mapped_bytes())) return -ENOMEM;
  space.locks_new_mappings = flags & MCL_FUTURE;
  return current ? set_locked(space, space.regions().within(kAllOfGuest), true) : 0;
}

Result sys_munlockall(Thread& thread) {
  AddressSpace& space = *thread.process->memory;
  space.locks_new_mappings = false;
  return set_locked(space, space.regions().within(kAllOfGuest), false);
}

}  // namespace understudy::runtime
