// Packets that a test can tell apart: the client's port names the flow, and the sequence number
// the packet.
#pragma once

#include "base/packet_batch.h"
#include "tcp/packet.h"
#include "tests/tcp/family.h"

namespace understudy::gateway {

inline const IpAddress kVirtual = tcp::in_family(0xc612'0001);
inline const IpAddress kClient = tcp::in_family(0x0a00'0002);

inline Bytes packet(uint16_t port, uint32_t number, size_t size = 10, uint8_t flags = tcp::kAck,
                    const IpAddress& source = kClient) {
  const Bytes payload(size);
  Bytes batch;
  tcp::append_segment(batch, {.source = {source, port},
                              .destination = {kVirtual, 564},
                              .sequence = number,
                              .flags = flags,
                              .payload = payload});
  return {batch.begin() + sizeof(uint32_t), batch.end()};
}

inline std::vector<uint32_t> numbers_in(ByteView batch) {
  std::vector<uint32_t> numbers;
  for_each_packet(batch,
                  [&](ByteView each) { numbers.push_back(tcp::peek_segment(each)->sequence); });
  return numbers;
}

}  // namespace understudy::gateway
