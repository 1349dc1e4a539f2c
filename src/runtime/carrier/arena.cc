#include "runtime/carrier/arena.h"

#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>

namespace understudy::runtime {
namespace {

static_assert(size_of_class(class_for(64)) == 64 && size_of_class(class_for(65)) == 80);
static_assert(size_of_class(class_for(128)) == 128 && size_of_class(class_for(4097)) == 5120);

// Emptying a gap splits the huge pages at its ends, which a smaller one is not worth.
constexpr size_t kLeastGapToEmpty = 64 * kKiB;

constexpr size_t kLargestInSlab = 8 * kKiB;
constexpr size_t kShareOfSlab = 256;

constexpr size_t kShareAhead = 16;
constexpr size_t kMostAhead = 16 * kMiB;

constexpr Address huge_page_ceiling(Address address) {
  return (address + kHugePageSize - 1) & -kHugePageSize;
}

std::vector<AddressRange> merge_neighbours(std::vector<AddressRange> ranges) {
  std::sort(ranges.begin(), ranges.end(),
            [](AddressRange left, AddressRange right) { return left.start < right.start; });
  std::vector<AddressRange> merged;
  for (const AddressRange range : ranges) {
    if (!merged.empty() && merged.back().end == range.start) {
      merged.back().end = range.end;
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

}  // namespace

void Arena::SpinLock::lock() {
  for (int spins = 0; held_.exchange(true, std::memory_order_acquire); ++spins) {
    if (spins > 1000) sched_yield();
    __builtin_ia32_pause();
  }
}

Arena::Free* Arena::pop(Free*& list) {
  __builtin_prefetch(list->next, 1);
  return std::exchange(list, list->next);
}

void Arena::push(Free*& list, AddressRange range) {
  list = new (pointer_to(range.start)) Free{range.size(), list};
}

// Shared memory seldom gets huge pages by itself, but may be collapsed into them once touched.
void Arena::make_huge(Address page) const {
  constexpr int kMostInUse = 8;
  std::array<uint8_t, kHugePageSize / kPageSize> in_use{};
  if (is_crowded_) mincore(pointer_to(page), kHugePageSize, in_use.data());
  if (std::ranges::count(in_use, 1) > kMostInUse) return;
  madvise(pointer_to(page), kPageSize, MADV_POPULATE_WRITE);
  madvise(pointer_to(page), kHugePageSize, kMadviseCollapse);
}

void* Arena::take(uint32_t size_class) {
  std::unique_lock guard(lock_);
  if (recent_[size_class]) return pop(recent_[size_class]);
  if (stale_[size_class]) return pop(stale_[size_class]);
  const size_t size = size_of_class(size_class);
  if (slabs_[size_class]) {
    Free* const slab = pop(slabs_[size_class]);
    const auto start = reinterpret_cast<Address>(slab);
    const AddressRange rest{start + size, start + slab->size};
    rest.size() >= size ? push(slabs_[size_class], rest) : add_gap(rest);
    return slab;
  }
  if (const Address block = cut_from_gap(size_class)) return pointer_to(block);
  const size_t slab = std::min(used_ / kShareOfSlab, kHugePageSize) / size * size;
  const size_t cut = is_crowded_ && size <= kLargestInSlab ? std::max(slab, size) : size;
  const size_t prepared = grown_;
  const Address block = cut_from_end(cut);
  guard.unlock();
  if (block == 0 || pages_ == Pages::kSmall) return pointer_to(block);
  for (Address page = huge_page_ceiling(block); page < block + cut; page += kHugePageSize) {
    if (page >= start_ + prepared) make_huge(page);
    if (has_grown_.exchange(1) == 0) wake_waiters(has_grown_);
  }
  if (cut > size) {
    guard.lock();
    push(slabs_[size_class], {block + size, block + cut});
  }
  return pointer_to(block);
}

void Arena::give_back(void* block, uint32_t size_class) {
  const auto start = reinterpret_cast<Address>(block);
  const std::lock_guard guard(lock_);
  push(recent_[size_class], {start, start + size_of_class(size_class)});
}

void Arena::add_gap(AddressRange range) {
  if (range.size() != 0) push(gaps_[class_for(range.size() + 1) - 1], range);
}

Address Arena::cut_from_gap(uint32_t size_class) {
  const auto fits = std::find_if(gaps_.begin() + size_class, gaps_.end(), std::identity());
  if (fits == gaps_.end()) return 0;
  const Free* gap = pop(*fits);
  const auto start = reinterpret_cast<Address>(gap);
  add_gap({start + size_of_class(size_class), start + gap->size});
  return start;
}

Address Arena::cut_from_end(size_t size) {
  if (size > kSize - used_) return 0;
  if (used_ == 0) {
    if (file_ < 0) file_ = memfd_create("heap", MFD_CLOEXEC);
    if (ftruncate(file_, kSize) != 0) return 0;
    void* start = mmap(pointer_to(start_), kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0);
    if (start == MAP_FAILED) return 0;
    madvise(start, kSize, MADV_DONTDUMP);
    start_ = reinterpret_cast<Address>(start);
  }
  return start_ + std::exchange(used_, used_ + size);
}

std::vector<AddressRange> Arena::take_unused() {
  std::unique_lock guard(lock_);
  const std::array taken{std::exchange(gaps_, {}),
                         std::exchange(stale_, std::exchange(recent_, {}))};
  guard.unlock();
  std::vector<AddressRange> ranges;
  for (const Lists& lists : taken) {
    for (const Free* list : lists) {
      for (const Free* free = list; free; free = free->next) {
        const auto start = reinterpret_cast<Address>(free);
        ranges.push_back({start, start + free->size});
      }
    }
  }
  return ranges;
}

void Arena::grow_ahead() {
  while (has_grown_.exchange(0) == 0) wait_while_equal(has_grown_, 0);
  for (std::unique_lock guard(lock_);;) {
    const size_t next = std::max(grown_, huge_page_ceiling(used_));
    if (next + kHugePageSize > used_ + std::min(used_ / kShareAhead, kMostAhead)) return;
    guard.unlock();
    make_huge(start_ + next);
    guard.lock();
    grown_ = next + kHugePageSize;
  }
}

void Arena::sweep() {
  for (const AddressRange gap : merge_neighbours(take_unused())) {
    if (is_crowded_) {
      const AddressRange whole{huge_page_ceiling(gap.start + sizeof(Free)),
                               gap.end & -kHugePageSize};
      if (whole.start < whole.end) madvise(pointer_to(whole.start), whole.size(), MADV_REMOVE);
    } else if (gap.size() >= kLeastGapToEmpty) {
      const Address first = page_ceiling(gap.start + sizeof(Free));
      madvise(pointer_to(first), page_floor(gap.end) - first, MADV_REMOVE);
    }
    const std::lock_guard guard(lock_);
    add_gap(gap);
  }
}

}  // namespace understudy::runtime
