#include "base/buffer.h"

namespace understudy {

Buffer::Buffer(size_t capacity) {
  if (capacity == 0) return;
  memory_ = process_pool().take(capacity);
  owner_ = {memory_.data(), [memory = memory_](const void*) { process_pool().give_back(memory); }};
}

}  // namespace understudy
