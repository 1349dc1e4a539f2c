// What a peer's SYN or SYN-ACK settles. Our own SYN offers every option.
#pragma once

#include "tcp/messages.h"
#include "tcp/segment_size.h"

namespace understudy::tcp {

inline Handshake negotiate(const Segment& syn, uint32_t isn, uint16_t own_mss) {
  constexpr uint8_t kLargestScale = 14;  // RFC 7323, 2.3.
  Handshake handshake{
      .local = syn.destination,
      .peer = syn.source,
      .local_isn = isn,
      .peer_isn = syn.sequence,
      .mss = std::clamp(syn.mss.value_or(SegmentSize::kDefault), SegmentSize::kSmallest, own_mss),
      .sack = syn.sack_permitted,
  };
  if (syn.window_scale) handshake.peer_scale = std::min(*syn.window_scale, kLargestScale);
  if (syn.timestamps) handshake.timestamp = syn.timestamps->value;
  return handshake;
}

}  // namespace understudy::tcp
