// Hands out blocks of a shared mapping, and gives the pages of long unused ones back to the kernel.
//
// Blocks come in four sizes per doubling. A freed block waits to be reused at its own size. One
// that is still waiting after two sweeps is merged with its free neighbours into a gap, from which
// blocks of any size are cut.
//
// Each process takes a fault for each huge page that it touches. So among many, small blocks of one
// size are cut from a slab, and the records of all threads, say, lie in a few pages.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <vector>

#include "runtime/carrier/layout.h"
#include "runtime/carrier/shared_futex.h"

namespace understudy::runtime {

constexpr uint32_t class_for(size_t size) {
  if (size <= 64) return (size - 1) / 16;
  const int shift = std::bit_width(size - 1) - 3;
  return (shift - 4) * 4 + ((size - 1) >> shift);
}

constexpr size_t size_of_class(uint32_t size_class) {
  if (size_class < 4) return (size_class + 1) * 16;
  return size_t{size_class % 4 + 5} << (size_class / 4 + 3);
}

// Any thread of any process that shares this object may call it. Only one may sweep.
class Arena {
 public:
  static constexpr size_t kSize = 512 * kGiB;

  enum class Pages : uint8_t { kSmall, kHuge };

  // It is mapped at its first use, at `place` if that is free.
  constexpr Arena(Address place, Pages pages) : start_(place), pages_(pages) {}

  // Null if there is no room.
  void* take(uint32_t size_class);
  void give_back(void* block, uint32_t size_class);
  void sweep();
  // Among many processes, huge pages are neither split nor joined from pages that are in use.
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }
  bool is_crowded() const { return is_crowded_; }
  bool holds(const void* block) const { return reinterpret_cast<Address>(block) - start_ < kSize; }
  // Waits for the arena to grow, and makes the huge pages that it will need next, so that no taker
  // has to. For one thread.
  void grow_ahead();

 private:
  // The first bytes of a free block or a gap.
  struct Free {
    size_t size;
    Free* next;
  };
  using Lists = std::array<Free*, class_for(kSize) + 1>;

  // It is held for a few instructions, and never across a system call but the first.
  class SpinLock {
   public:
    void lock();
    void unlock() { held_.store(false, std::memory_order_release); }

   private:
    std::atomic<bool> held_ = false;
  };

  static Free* pop(Free*& list);
  static void push(Free*& list, AddressRange range);
  void make_huge(Address page) const;
  void add_gap(AddressRange range);
  Address cut_from_gap(uint32_t size_class);
  Address cut_from_end(size_t size);
  std::vector<AddressRange> take_unused();

  SpinLock lock_;
  Address start_;
  Pages pages_;
  int file_ = -1;  // A memfd, which is how the use meter finds its size.
  size_t used_ = 0;
  std::atomic<bool> is_crowded_ = false;
  FutexWord has_grown_ = 0;
  size_t grown_ = 0;  // What lies between those two is on huge pages.
  Lists recent_{};    // Freed since the last sweep.
  Lists stale_{};     // Freed before it.
  Lists gaps_{};      // Each under the largest class that fits into it.
  Lists slabs_{};     // What is left of each, under the class that it is for.
};

}  // namespace understudy::runtime
