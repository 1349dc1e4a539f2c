// Tells connections apart cheaply. Two that collide merely share a queue.
#pragma once

#include "tcp/packet.h"

namespace understudy::gateway {

using Flow = uint32_t;

// All that is not TCP is one flow.
inline Flow flow_of(const std::optional<tcp::Segment>& segment) {
  if (!segment) return 0;
  const auto& [source, destination] = std::tie(segment->source, segment->destination);
  const uint64_t addresses =
      (source.address.high() ^ destination.address.high()) * 0x94d0'49bb'1331'11eb ^
      source.address.low() ^ destination.address.low();
  const uint64_t key = std::rotl(addresses, 32) ^ (uint64_t{source.port} << 16 | destination.port);
  const uint64_t mixed = key * 0x9e37'79b9'7f4a'7c15;
  return (mixed ^ mixed >> 29) * 0xbf58'476d'1ce4'e5b9 >> 32;
}

}  // namespace understudy::gateway
