// Tells connections apart cheaply. Two that collide merely share a queue.
#pragma once

#include "tcp/packet.h"

namespace understudy::gateway {

using Flow = uint32_t;

inline Flow flow_of(Endpoint from, Endpoint to) {
  const uint64_t addresses = from.address ^ to.address;
  const uint64_t key = addresses << 32 | uint64_t{from.port} << 16 | to.port;
  const uint64_t mixed = key * 0x9e37'79b9'7f4a'7c15;
  return (mixed ^ mixed >> 29) * 0xbf58'476d'1ce4'e5b9 >> 32;
}

// All that is not TCP is one flow.
inline Flow flow_of(const std::optional<tcp::Segment>& segment) {
  return segment ? flow_of(segment->source, segment->destination) : 0;
}

}  // namespace understudy::gateway
