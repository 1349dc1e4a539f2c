// Futexes, as far as a thread's exit and checkpoints need them.
#pragma once

#include <functional>

#include "base/codec.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime {

// In the thread's carrier: marks its robust locks as abandoned, and wakes whoever joins it.
void release_futexes(Thread& thread);
// Names all the memory that this would use, each part before it is read, and changes nothing.
using Reach = std::function<void(Address start, size_t size)>;
void reach_futexes(const Thread& thread, const Reach& reach);

// After the threads.
void save_futexes(Writer& writer);
void load_futexes(Reader& reader);

}  // namespace understudy::runtime
