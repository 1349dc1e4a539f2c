// The runtime's malloc. Its heap is shared memory, so that a pointer means the same in all the
// server's processes. The usual allocators keep caches per thread, which fork would duplicate.
#pragma once

#include <array>

#include "base/bytes.h"

namespace understudy::runtime {

// Once, before the first fork: a mapping that was made later would be one process's alone.
void map_heap();

// For a block of which little will be touched. free() takes it back.
void* allocate_sparsely(size_t size);

// While it lasts, the calling thread keeps the small blocks that it frees, and uses them again.
// One that wants thousands more of a size takes them in batches.
// Otherwise carriers that work side by side would spend most of their time at the heap's lock.
class LocalBlocks {
 public:
  LocalBlocks();
  LocalBlocks(const LocalBlocks&) = delete;
  ~LocalBlocks();

  // In a new process, whose parent may have had one.
  static void disown();

  // For malloc and free. Null or false if it has none, or keeps none, of that class.
  void* take(uint32_t size_class);
  bool keep(void* block, uint32_t size_class);

 private:
  static constexpr size_t kClasses = 36;  // Up to 16 KiB.

  void* pop(uint32_t size_class);
  void take_batch(uint32_t size_class);

  std::array<void*, kClasses> lists_{};  // Each block begins with the next one's address.
  std::array<uint32_t, kClasses> misses_{};
};

// Of the heap and of the pool of buffers. See kMostSharersForJoining.
void set_heap_sharers(size_t processes);
// For a thread of its own.
[[noreturn]] void grow_heap_ahead();
// Gives back the memory that has been free since before the last call. For a background thread.
void sweep_heap();
// At once, for a part of a block that stays allocated. Its bytes are lost.
void give_back_pages(ByteView unwanted);

}  // namespace understudy::runtime
