#include "runtime/carrier/page_map.h"

#include <fcntl.h>

#include <algorithm>

#include "base/files.h"
#include "runtime/carrier/raw_call.h"
#include "runtime/host/failure.h"

namespace understudy::runtime {
namespace {

constexpr uint64_t kPresent = uint64_t{1} << 63;
constexpr uint64_t kSwapped = uint64_t{1} << 62;
constexpr uint64_t kOfFile = uint64_t{1} << 61;
constexpr uint64_t kUnshared = uint64_t{1} << 56;

bool is_unshared(uint64_t entry) {
  return (entry & (kPresent | kOfFile | kUnshared)) == (kPresent | kUnshared);
}

}  // namespace

PageMap::PageMap(AddressSet also_own)
    : file_(open_file("/proc/self/pagemap", O_RDONLY)), also_own_(std::move(also_own)) {}

PageMap PageMap::of(pid_t carrier) {
  return PageMap(open_file(fmt::format("/proc/{}/pagemap", carrier), O_RDONLY));
}

bool PageMap::read(AddressRange range, Entries& entries) const {
  const uint64_t size = range.size() / kPageSize * sizeof(uint64_t);
  return raw_call(SYS_pread64, file_.get(), reinterpret_cast<Address>(entries.data()), size,
                  range.start / kPageSize * sizeof(uint64_t)) == static_cast<int64_t>(size);
}

size_t PageMap::count_unshared(Address huge_page) const {
  Entries entries{};
  if (!read({huge_page, huge_page + kHugePageSize}, entries)) return 0;
  return std::ranges::count_if(entries, is_unshared);
}

PageMap::Census PageMap::census(AddressRange range) const {
  Entries entries{};
  const size_t count = range.size() / kPageSize;
  INVARIANT(count <= entries.size());
  if (!read(range, entries)) fail_to_read_memory();
  Census found;
  auto& [own, unshared, of_files] = found;
  for (size_t page = 0; page < count; ++page) {
    if ((entries[page] & (kPresent | kSwapped)) && !(entries[page] & kOfFile)) own.set(page);
    if ((entries[page] & kPresent) && (entries[page] & kOfFile)) of_files.set(page);
    if (is_unshared(entries[page])) unshared.set(page);
  }
  if (also_own_.empty()) return found;
  for (const auto& run : also_own_& interval_of(range)) {
    for (Address at = run.lower(); at < run.upper(); at += kPageSize) {
      own.set((at - range.start) / kPageSize);
    }
  }
  return found;
}

void fail_to_read_memory() {
  throw LocalFailure(Failed::Cause::kKilled,
                     "the server's process ended while its memory was being saved");
}

}  // namespace understudy::runtime
