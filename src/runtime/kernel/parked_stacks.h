// Freezes thousands of thread stacks for a checkpoint at once.
//
// A fork copies a page table for each stack, which takes 4 µs a thread. But the kernel moves page
// tables a gigabyte at a time. So the stacks are moved to where the server cannot reach them, and
// are left out of the fork. Each comes back when it is next touched, after it has been copied. The
// unit is a slice: the 2 MiB that one page table covers.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/carrier/page_map.h"
#include "runtime/kernel/regions.h"

namespace understudy::runtime {

class ParkedStacks {
 public:
  // Each run that is back amid others that are away costs the host two mappings.
  static constexpr size_t kMostScatteredRuns = 8192;

  // Pages, by their addresses in the server.
  using Copy = std::vector<std::pair<Address, Bytes>>;

  // In the carrier that holds the regions. Null if this host does not allow it.
  static std::shared_ptr<ParkedStacks> park(std::shared_ptr<const RegionsSnapshot> regions);

  // These too are for that carrier. This one follows the checkpoint's fork.
  void include_in_forks();
  // Returns whether any of the range was away.
  bool bring_back(AddressRange range);
  // Brings back a few runs of slices that have been copied. Returns whether all are back.
  bool bring_back_some();

  // These are for any thread of any process.
  bool covers(Address address) const;
  // The slice around `address` as it was when it was parked. Only the first call gets anything.
  Copy take_copy(Address address);
  // Before the carrier ends.
  void copy_all();

 private:
  enum class State : uint8_t { kAway, kBeingCopied, kCopied, kBack };

  struct Span {
    AddressRange home;
    uint64_t shift = 0;  // From home to where it is parked.
    std::vector<std::atomic<State>> slices;

    std::atomic<State>& state(Address at) { return slices[(at - home.start) / kHugePageSize]; }
  };

  explicit ParkedStacks(std::shared_ptr<const RegionsSnapshot> regions);
  void park_span(AddressRange home);
  Copy read(const Span& span, Address slice) const;
  void copy(Span& span, Address slice);
  Address bring_back_run(Span& span, Address first, Address limit);

  std::shared_ptr<const RegionsSnapshot> regions_;
  PageMap page_map_;
  Fd memory_;
  std::map<Address, Span> spans_;  // By their ends.
  size_t runs_back_ = 0;
  Address all_back_below_ = 0;
  std::mutex mutex_;
  std::map<Address, Copy> copies_;
};

}  // namespace understudy::runtime
