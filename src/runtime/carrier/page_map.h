// Finds the pages that a process has written, or at least has in memory of its own.
#pragma once

#include <array>
#include <bitset>

#include "base/fd.h"
#include "runtime/carrier/address_set.h"

namespace understudy::runtime {

// It describes the process that made it, whichever asks.
class PageMap {
 public:
  using Pages = std::bitset<kHugePageSize / kPageSize>;

  struct Census {
    Pages own;
    Pages unshared;  // As count_unshared() has it.
    Pages of_files;  // Those that it can read without a fault.
  };

  // Those pages count as its own wherever they are.
  explicit PageMap(AddressSet also_own = {});
  // Another carrier's.
  static PageMap of(pid_t carrier);

  // The range lies within one huge page, and the first bit stands for its start. Throws if the
  // process has ended.
  Census census(AddressRange range) const;
  Pages own_pages(AddressRange range) const { return census(range).own; }
  // How many pages of a huge page take memory for this process alone. One that was only read takes
  // none. It neither throws nor sets errno.
  size_t count_unshared(Address huge_page) const;

 private:
  using Entries = std::array<uint64_t, Pages().size()>;

  explicit PageMap(Fd file) : file_(std::move(file)) {}
  bool read(AddressRange range, Entries& entries) const;

  Fd file_;
  AddressSet also_own_;
};

// Shows each run of set bits as the addresses that it stands for.
void for_each_run(const auto& pages, Address start, const auto& visit) {
  if (pages.none()) return;
  for (size_t page = 0; page < pages.size(); ++page) {
    const size_t first = page;
    while (page < pages.size() && pages[page]) ++page;
    if (page != first) visit(AddressRange{start + first * kPageSize, start + page * kPageSize});
  }
}

// The server's memory could not be read whole.
[[noreturn]] void fail_to_read_memory();

}  // namespace understudy::runtime
