// Maps one direction's stream offsets to the wire's 32-bit sequence numbers, and back.
#pragma once

#include "tcp/byte_queue.h"

namespace understudy::tcp {

// An offset as a packet alleges it, which may lie before the stream's start. The SYN is at -1.
using Alleged = int64_t;

inline Alleged alleged(Offset offset) {
  return static_cast<Alleged>(offset);
}

inline uint32_t to_wire(uint32_t isn, Offset offset) {
  return isn + 1 + static_cast<uint32_t>(offset);
}

// Of all the offsets that share a sequence number, the one nearest to `near`.
inline Alleged from_wire(uint32_t isn, uint32_t sequence, Offset near) {
  return alleged(near) + static_cast<int32_t>(sequence - to_wire(isn, near));
}

// For sequence numbers and timestamps, which wrap.
inline bool precedes(uint32_t earlier, uint32_t later) {
  return static_cast<int32_t>(earlier - later) < 0;
}

}  // namespace understudy::tcp
