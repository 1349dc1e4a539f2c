// What a peer's SYN or SYN-ACK settles. Our own SYN offers every option.
#pragma once

#include "tcp/messages.h"
#include "tcp/segment_size.h"

namespace understudy::tcp {

inline Handshake negotiate(const Segment& syn, uint32_t isn, uint16_t mtu) {
  constexpr uint8_t kLargestScale = 14;  // RFC 7323, 2.3.
  constexpr size_t kAssumedMtu = 576;
  const uint16_t own_mss = segment_size_for(mtu, syn.source.address);
  const uint16_t mss = syn.mss.value_or(segment_size_for(kAssumedMtu, syn.source.address));
  Handshake handshake{
      .local = syn.destination,
      .peer = syn.source,
      .local_isn = isn,
      .peer_isn = syn.sequence,
      .mss = std::clamp(mss, SegmentSize::kSmallest, own_mss),
      .sack = syn.sack_permitted,
  };
  if (syn.window_scale) handshake.peer_scale = std::min(*syn.window_scale, kLargestScale);
  if (syn.timestamps) handshake.timestamp = syn.timestamps->value;
  return handshake;
}

}  // namespace understudy::tcp
