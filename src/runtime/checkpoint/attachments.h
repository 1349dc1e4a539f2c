// Which of a checkpoint's attachments holds what.
#pragma once

#include "runtime/checkpoint/state.h"
#include "runtime/kernel/address_space.h"
#include "runtime/memory/shared_memory.h"
#include "volume/volume.h"

namespace understudy::runtime {

// The parts of the state come first, under their own numbers.
inline volume::AttachmentId attachment_of(const AddressSpace& space) {
  return kStateParts + space.id();
}

inline volume::AttachmentId attachment_of_shared(int32_t number) {
  static_assert(kStateParts + AddressSpace::kLastId <= INT32_MAX);
  return uint32_t{1} << 31 | number;
}

inline volume::AttachmentId attachment_of(const SharedMemory& memory) {
  return attachment_of_shared(memory.number());
}

}  // namespace understudy::runtime
