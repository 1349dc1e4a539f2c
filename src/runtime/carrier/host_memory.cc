#include "runtime/carrier/host_memory.h"

#include "runtime/host/failure.h"

namespace understudy::runtime {

void expect_of_host(bool succeeded, std::string_view what) {
  if (succeeded) return;
  throw LocalFailure(Failed::Cause::kCrashed,
                     fmt::format("cannot {} the server's memory: {}; this machine needs more "
                                 "memory, or a higher sysctl vm.max_map_count",
                                 what, std::strerror(errno)));
}

void protect_on_host(AddressRange range, int protection) {
  expect_of_host(mprotect(pointer_to(range.start), range.size(), effective(protection)) == 0,
                 "protect");
}

void discard_on_host(AddressRange range) {
  expect_of_host(madvise(pointer_to(range.start), range.size(), MADV_DONTNEED) == 0, "discard");
}

// The host may hold one region as several mappings, which older kernels cannot move at once.
void move_on_host(Address from, uint64_t size, Address to) {
  const void* moved =
      mremap(pointer_to(from), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, pointer_to(to));
  if (moved != MAP_FAILED) return;
  expect_of_host(errno == EFAULT && size > kPageSize, "move");
  const uint64_t half = page_floor(size / 2);
  move_on_host(from, half, to);
  move_on_host(from + half, size - half, to + half);
}

}  // namespace understudy::runtime
