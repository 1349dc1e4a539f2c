// The headers of IPv4 and IPv6 (RFC 791 and 8200), their fragments, and checksums.
#pragma once

#include <optional>

#include "base/ip_address.h"

namespace understudy::tcp {

inline constexpr size_t kV4HeaderSize = 20;
inline constexpr size_t kV6HeaderSize = 40;
inline constexpr size_t kSmallestV6Mtu = 1280;

// Without options.
inline size_t ip_header_size(const IpAddress& address) {
  return address.is_v4() ? kV4HeaderSize : kV6HeaderSize;
}

// A piece of an IP packet.
struct Fragment {
  // What the pieces of one packet have in common.
  struct Key {
    IpAddress source;
    IpAddress destination;
    uint8_t protocol = 0;
    uint32_t identification = 0;

    bool operator==(const Key&) const = default;
  };

  Key key;
  size_t offset = 0;
  bool is_last = false;
  ByteView bytes;
};

// Usually the only piece.
struct IpPacket : Fragment {
  bool is_whole() const { return offset == 0 && is_last; }
  bool header_is_intact() const;

  ByteView checked_header;  // IPv6 has none.
  bool may_be_cut = false;  // By routers.
};

// These take a packet behind its offload header. Views borrow it.
std::optional<IpPacket> parse_ip(ByteView packet);
// Never an empty one.
std::optional<Fragment> parse_fragment(ByteView packet);
// As much of a packet as an ICMP error quotes.
std::optional<IpPacket> parse_quoted_ip(ByteView ip);

// The packet that fragments were cut from. Its offload header vouches for no checksum.
Bytes packet_of(const Fragment::Key& key, ByteView body);
// IPv6's routers cut nothing, so what is not TCP must leave in pieces that fit every path. These
// take only our own packets.
bool needs_cutting(ByteView packet);
Bytes cut_into_batch(ByteView packet, uint32_t identification);

// Fills in bytes that start as zeros. Returns where the body goes.
uint8_t* write_ip_header(uint8_t* ip, const Fragment::Key& key, size_t body_size,
                         bool may_be_cut = false);

uint16_t fold(uint64_t sum);
// The one's complement sum of RFC 1071.
uint16_t sum_of(ByteView bytes);
uint64_t pseudo_header_sum(const Fragment::Key& key, size_t size);

}  // namespace understudy::tcp
