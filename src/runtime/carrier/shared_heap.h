// The runtime's malloc. Its heap is shared memory, so that a pointer means the same in all the
// server's processes. The usual allocators keep caches per thread, which fork would duplicate.
#pragma once

#include "base/bytes.h"

namespace understudy::runtime {

// Once, before the first fork: a mapping that was made later would be one process's alone.
void map_heap();

// For a block of which little will be touched. free() takes it back.
void* allocate_sparsely(size_t size);

// Of the heap and of the pool of buffers. See kMostSharersForJoining.
void set_heap_sharers(size_t processes);
// For a thread of its own.
[[noreturn]] void grow_heap_ahead();
// Gives back the memory that has been free since before the last call. For a background thread.
void sweep_heap();
// At once, for a part of a block that stays allocated. Its bytes are lost.
void give_back_pages(ByteView unwanted);

}  // namespace understudy::runtime
