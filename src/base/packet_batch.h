// Packets as they travel between a gateway's TUN device and a primary's TCP stack.
//
// A packet is exactly what a TUN device with IFF_VNET_HDR reads and writes: a 10-byte
// virtio_net_hdr, then an IP packet of up to 64 KiB. A batch is packets back to back, each
// preceded by its length as four little-endian bytes.
#pragma once

#include <cstring>

#include "base/codec.h"

namespace understudy {

inline constexpr size_t kOffloadHeaderSize = 10;
inline constexpr size_t kMaxPacketSize = kOffloadHeaderSize + 65535;

// Starts a packet of `size` bytes, which the caller then appends.
inline void begin_packet(Bytes& batch, uint32_t size) {
  append(batch, {reinterpret_cast<const uint8_t*>(&size), sizeof size});
}

inline void append_packet(Bytes& batch, ByteView packet) {
  begin_packet(batch, packet.size());
  append(batch, packet);
}

template <class Visitor>
void for_each_packet(ByteView batch, Visitor&& visit) {
  while (!batch.empty()) {
    uint32_t size = 0;
    if (batch.size() < sizeof size) throw DecodeError("a packet's length is cut short");
    std::memcpy(&size, batch.data(), sizeof size);
    batch = batch.subspan(sizeof size);
    if (size > batch.size()) throw DecodeError("a packet runs past the end of its batch");
    visit(batch.first(size));
    batch = batch.subspan(size);
  }
}

}  // namespace understudy
