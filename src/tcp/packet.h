// Parses and builds IP packets that carry TCP, UDP or ICMP, behind the TUN device's offload
// header. See base/packet_batch.h for the framing.
#pragma once

#include <array>
#include <optional>
#include <variant>

#include "tcp/ip.h"

namespace understudy::tcp {

inline constexpr uint8_t kFin = 0x01;
inline constexpr uint8_t kSyn = 0x02;
inline constexpr uint8_t kRst = 0x04;
inline constexpr uint8_t kPsh = 0x08;
inline constexpr uint8_t kAck = 0x10;
inline constexpr uint8_t kUrg = 0x20;

inline constexpr size_t kTcpHeaderSize = 20;  // Without options.
inline constexpr size_t kMaxOptionsSize = 40;
inline constexpr size_t kMaxPayloadSize = 65535 - kV6HeaderSize - kTcpHeaderSize - kMaxOptionsSize;

// As in the MSS option.
inline int segment_size_for(size_t mtu, const IpAddress& peer) {
  if (!peer.is_v4()) mtu = std::max(mtu, kSmallestV6Mtu);
  return static_cast<int>(mtu) - static_cast<int>(ip_header_size(peer) + kTcpHeaderSize);
}

struct Timestamps {
  uint32_t value = 0;
  uint32_t echo = 0;
};

struct SackBlock {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const SackBlock&) const = default;
};

struct Segment {
  IpEndpoint source;
  IpEndpoint destination;
  uint32_t sequence = 0;
  uint32_t acknowledgment = 0;
  uint8_t flags = 0;
  uint16_t window = 0;

  std::optional<uint16_t> mss;
  std::optional<uint8_t> window_scale;
  bool sack_permitted = false;
  std::optional<Timestamps> timestamps;
  uint8_t sack_count = 0;  // Three at most beside timestamps.
  std::array<SackBlock, 4> sacks{};

  // If the payload is longer, the kernel or the network card cuts it into pieces of this size.
  uint16_t piece_size = 0;
  uint16_t urgent_pointer = 0;
  uint16_t identification = 0;  // IPv4's, of the first piece. See identifications.h.
  bool may_be_cut = false;      // By routers: Don't Fragment is clear.
  ByteView payload;

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  // Whether it asks for a new connection.
  bool opens() const { return (flags & (kSyn | kAck | kRst | kFin)) == kSyn; }
  // The sequence numbers that it takes up.
  uint32_t length() const { return payload.size() + has(kSyn) + has(kFin); }
  size_t options_size() const;
};

struct EchoRequest {
  IpAddress source;
  IpAddress destination;
  ByteView body;  // Identifier, sequence number and data.
};

// A router's "packet too big", about a segment that we sent from `source`.
struct TooBig {
  IpEndpoint source;
  IpEndpoint destination;
  uint32_t sequence = 0;
  uint16_t mtu = 0;
};

// Any other "destination unreachable", or "time exceeded", about what we sent from `source`.
struct Unreachable {
  enum class What : uint8_t { kNetwork, kHost, kPort };

  IpEndpoint source;
  IpEndpoint destination;
  std::optional<uint32_t> sequence;  // Unless it was a datagram.
  What what = What::kHost;
};

// UDP.
struct Datagram {
  IpEndpoint source;
  IpEndpoint destination;
  ByteView payload;
};

// Empty for anything malformed, corrupt, fragmented or of another kind. Views borrow the input.
using Packet = std::variant<std::monostate, Segment, EchoRequest, TooBig, Unreachable, Datagram>;

// Verifies every checksum that the offload header does not vouch for.
Packet parse_packet(ByteView packet);
std::optional<Segment> parse_segment(ByteView packet);
// Verifies no checksum: for sorting packets on their way, never for acting on them.
std::optional<Segment> peek_segment(ByteView packet);

// These add one packet to a batch. TCP's checksum is left to the kernel or the network card.
void append_segment(Bytes& batch, const Segment& segment);
// Ignores `segment.payload`: the caller appends `payload_size` bytes.
void append_headers(Bytes& batch, const Segment& segment, size_t payload_size);
void append_echo_reply(Bytes& batch, const EchoRequest& request, uint16_t identification);
void append_too_big(Bytes& batch, const IpAddress& router, const TooBig& report);
void append_unreachable(Bytes& batch, const Unreachable& report);
// Whole, whatever its size: the gateway cuts it up.
void append_datagram(Bytes& batch, const Datagram& datagram, uint16_t identification);

// The answer to a segment, itself no reset, that belongs to no connection (RFC 9293, 3.10.7.1).
Segment reset_for(const Segment& segment);

// Fills in a checksum that was left to the kernel, for a receiver that knows no offloads.
void complete_checksum(MutableBytes packet);

}  // namespace understudy::tcp
