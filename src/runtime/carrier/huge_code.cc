#include "runtime/carrier/huge_code.h"

#include <mutex>

#include "base/error.h"
#include "base/files.h"
#include "runtime/carrier/host_memory.h"

extern "C" const char etext[];  // NOLINT: the linker's name.

namespace understudy::runtime {
namespace {

std::mutex mutex;
int copy = -1;  // Of the code, for all carriers.
constinit thread_local bool has_moved = false;

void map_copy_over(AddressRange code) {
  void* const start = pointer_to(code.start);
  expect_of_host(
      mmap(start, code.size(), PROT_READ | PROT_EXEC, MAP_SHARED | MAP_FIXED, copy, 0) == start,
      "map");
}

}  // namespace

void move_code_to_huge_pages() {
  if (std::exchange(has_moved, true)) return;
  const AddressRange code{(runtime_image().start + kHugePageSize - 1) & -kHugePageSize,
                          reinterpret_cast<Address>(etext) & -kHugePageSize};
  if (code.start >= code.end) return;
  const std::lock_guard lock(mutex);
  if (copy >= 0) return map_copy_over(code);
  copy = must(memfd_create("code", MFD_CLOEXEC), "cannot make a memory file");
  write_at(copy, {pointer_to(code.start), code.size()}, 0);
  map_copy_over(code);
  // If the host refuses, the pages stay small.
  madvise(pointer_to(code.start), code.size(), kMadviseCollapse);
}

}  // namespace understudy::runtime
