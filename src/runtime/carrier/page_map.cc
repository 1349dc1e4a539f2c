#include "runtime/carrier/page_map.h"

#include <fcntl.h>

#include <array>

#include "base/files.h"
#include "runtime/host/failure.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kPresent = uint64_t{1} << 63;
constexpr uint64_t kSwapped = uint64_t{1} << 62;
constexpr uint64_t kOfFile = uint64_t{1} << 61;

}  // namespace

PageMap::PageMap(AddressSet also_own)
    : file_(open_file("/proc/self/pagemap", O_RDONLY)), also_own_(std::move(also_own)) {}

PageMap::Pages PageMap::own_pages(AddressRange range) const {
  std::array<uint64_t, Pages().size()> entries;
  const size_t count = range.size() / kPageSize;
  INVARIANT(count <= entries.size());
  const MutableBytes bytes(reinterpret_cast<uint8_t*>(entries.data()), count * sizeof(uint64_t));
  if (read_at(file_.get(), bytes, range.start / kPageSize * sizeof(uint64_t)) != bytes.size()) {
    fail_to_read_memory();
  }
  Pages own;
  for (size_t page = 0; page < count; ++page) {
    if ((entries[page] & (kPresent | kSwapped)) && !(entries[page] & kOfFile)) own.set(page);
  }
  if (also_own_.empty()) return own;
  for (const auto& run : also_own_& interval_of(range)) {
    for (Address at = run.lower(); at < run.upper(); at += kPageSize) {
      own.set((at - range.start) / kPageSize);
    }
  }
  return own;
}

void fail_to_read_memory() {
  throw LocalFailure(Failed::Cause::kKilled,
                     "the server's process ended while its memory was being saved");
}

}  // namespace understudy::runtime
