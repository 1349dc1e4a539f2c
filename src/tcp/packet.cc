// The wire formats of RFC 768, 791, 792, 9293, 7323 and 2018, and the virtio_net_hdr before them.
#include "tcp/packet.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/packet_batch.h"

namespace understudy::tcp {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_little_u16;
using boost::endian::load_little_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;
using boost::endian::store_little_u16;

// From <linux/virtio_net.h>, which is not valid C++.
constexpr uint8_t kNeedsChecksum = 1;
constexpr uint8_t kChecksumValid = 2;
constexpr uint8_t kSegmentTcpV4 = 1;

constexpr size_t kIpHeaderSize = 20;
constexpr size_t kTcpHeaderSize = 20;
constexpr size_t kTcpChecksumAt = 16;
constexpr size_t kUdpHeaderSize = 8;
constexpr size_t kIcmpHeaderSize = 8;
constexpr size_t kQuotedSize = 8;  // How much of a TCP header an ICMP error must quote.
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint16_t kFragmentOffset = 0x1fff;  // In units of eight bytes.

enum Option : uint8_t {
  kEndOfOptions = 0,
  kPadding = 1,
  kMss = 2,
  kWindowScale = 3,
  kSackPermitted = 4,
  kSack = 5,
  kTimestamps = 8,
};

enum IcmpType : uint8_t { kEchoReply = 0, kUnreachable = 3, kEcho = 8, kTimeExceeded = 11 };
enum IcmpCode : uint8_t { kNoNetwork = 0, kNoHost = 1, kNoPort = 3, kFragmentationNeeded = 4 };

uint16_t fold(uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// The one's complement sum of RFC 1071, which may be taken in either byte order.
uint16_t sum_of(ByteView bytes) {
  uint64_t sum = 0;
  size_t at = 0;
  for (; at + 4 <= bytes.size(); at += 4) sum += load_little_u32(&bytes[at]);
  for (; at < bytes.size(); ++at) sum += uint64_t{bytes[at]} << (at % 2 * 8);
  return boost::endian::endian_reverse(fold(sum));
}

uint64_t pseudo_header_sum(Ipv4 source, Ipv4 destination, size_t size,
                           uint8_t protocol = IPPROTO_TCP) {
  return uint64_t{source} + destination + protocol + size;
}

struct IpPacket {
  Ipv4 source = 0;
  Ipv4 destination = 0;
  uint8_t protocol = 0;
  ByteView header;
  ByteView body;

  uint16_t fragment_bits() const {
    return load_big_u16(&header[6]) & (kMoreFragments | kFragmentOffset);
  }
};

// The body is whatever follows the header, because ICMP errors quote only part of a packet.
std::optional<IpPacket> parse_ip_header(ByteView ip) {
  if (ip.size() < kIpHeaderSize || ip[0] >> 4 != 4) return {};
  const size_t size = (ip[0] & 0xf) * 4;
  if (size < kIpHeaderSize || size > ip.size()) return {};
  return IpPacket{load_big_u32(&ip[12]), load_big_u32(&ip[16]), ip[9], ip.first(size),
                  ip.subspan(size)};
}

std::optional<IpPacket> parse_datagram_or_fragment(ByteView packet) {
  if (packet.size() < kOffloadHeaderSize) return {};
  const ByteView ip = packet.subspan(kOffloadHeaderSize);
  auto datagram = parse_ip_header(ip);
  if (!datagram) return {};
  const size_t total = load_big_u16(&ip[2]);
  if (total < datagram->header.size() || total > ip.size()) return {};
  datagram->body = datagram->body.first(total - datagram->header.size());
  return datagram;
}

std::optional<IpPacket> parse_datagram(ByteView packet) {
  const auto datagram = parse_datagram_or_fragment(packet);
  return datagram && datagram->fragment_bits() == 0 ? datagram : std::nullopt;
}

// An unknown option, or a known one of the wrong length, is skipped.
void parse_option(uint8_t kind, ByteView value, Segment& segment) {
  if (kind == kTimestamps && value.size() == 8) {
    segment.timestamps = {load_big_u32(&value[0]), load_big_u32(&value[4])};
  } else if (kind == kSack && value.size() % 8 == 0) {
    segment.sack_count = value.size() / 8;
    for (size_t i = 0; i < segment.sack_count; ++i) {
      segment.sacks[i] = {load_big_u32(&value[8 * i]), load_big_u32(&value[8 * i + 4])};
    }
  } else if (kind == kMss && value.size() == 2) {
    segment.mss = load_big_u16(value.data());
  } else if (kind == kWindowScale && value.size() == 1) {
    segment.window_scale = value[0];
  } else if (kind == kSackPermitted && value.empty()) {
    segment.sack_permitted = true;
  }
}

bool parse_options(ByteView options, Segment& segment) {
  while (!options.empty() && options[0] != kEndOfOptions) {
    size_t size = 1;
    if (options[0] != kPadding) {
      if (options.size() < 2 || options[1] < 2 || options[1] > options.size()) return false;
      size = options[1];
      parse_option(options[0], options.subspan(2, size - 2), segment);
    }
    options = options.subspan(size);
  }
  return true;
}

bool parse_tcp(ByteView packet, const IpPacket& datagram, Segment& segment) {
  const ByteView tcp = datagram.body;
  if (datagram.protocol != IPPROTO_TCP || tcp.size() < kTcpHeaderSize) return false;
  const size_t header_size = (tcp[12] >> 4) * 4;
  if (header_size < kTcpHeaderSize || header_size > tcp.size()) return false;
  segment.source = {datagram.source, load_big_u16(&tcp[0])};
  segment.destination = {datagram.destination, load_big_u16(&tcp[2])};
  segment.sequence = load_big_u32(&tcp[4]);
  segment.acknowledgment = load_big_u32(&tcp[8]);
  segment.flags = tcp[13];
  segment.window = load_big_u16(&tcp[14]);
  segment.urgent_pointer = load_big_u16(&tcp[18]);
  segment.piece_size = packet[1] != 0 ? load_little_u16(&packet[4]) : 0;
  segment.identification = load_big_u16(&datagram.header[4]);
  segment.may_be_cut = (load_big_u16(&datagram.header[6]) & kDontFragment) == 0;
  segment.payload = tcp.subspan(header_size);
  return parse_options(tcp.first(header_size).subspan(kTcpHeaderSize), segment);
}

bool checksum_holds(ByteView packet, const IpPacket& datagram) {
  if ((packet[0] & (kNeedsChecksum | kChecksumValid)) != 0) return true;
  return fold(pseudo_header_sum(datagram.source, datagram.destination, datagram.body.size(),
                                datagram.protocol) +
              sum_of(datagram.body)) == 0xffff;
}

Packet parse_udp(ByteView packet, const IpPacket& datagram) {
  const ByteView udp = datagram.body;
  if (udp.size() < kUdpHeaderSize || load_big_u16(&udp[4]) != udp.size()) return {};
  if (load_big_u16(&udp[6]) != 0 && !checksum_holds(packet, datagram)) return {};
  return Datagram{{datagram.source, load_big_u16(&udp[0])},
                  {datagram.destination, load_big_u16(&udp[2])},
                  udp.subspan(kUdpHeaderSize)};
}

Unreachable::What what_is_unreachable(uint8_t type, uint8_t code) {
  if (type == kUnreachable && code == kNoNetwork) return Unreachable::What::kNetwork;
  if (type == kUnreachable && code == kNoPort) return Unreachable::What::kPort;
  return Unreachable::What::kHost;
}

Packet parse_icmp(const IpPacket& datagram) {
  const ByteView icmp = datagram.body;
  if (icmp.size() < kIcmpHeaderSize || sum_of(icmp) != 0xffff) return {};
  if (icmp[0] == kEcho) return EchoRequest{datagram.source, datagram.destination, icmp.subspan(4)};
  if (icmp[0] != kUnreachable && icmp[0] != kTimeExceeded) return {};
  const auto quoted = parse_ip_header(icmp.subspan(kIcmpHeaderSize));
  if (!quoted || quoted->body.size() < kQuotedSize) return {};
  Unreachable report{.source = {quoted->source, load_big_u16(&quoted->body[0])},
                     .destination = {quoted->destination, load_big_u16(&quoted->body[2])},
                     .what = what_is_unreachable(icmp[0], icmp[1])};
  const bool is_too_big = icmp[0] == kUnreachable && icmp[1] == kFragmentationNeeded;
  if (quoted->protocol == IPPROTO_UDP && !is_too_big) return report;
  if (quoted->protocol != IPPROTO_TCP) return {};
  report.sequence = load_big_u32(&quoted->body[4]);
  if (!is_too_big) return report;
  return TooBig{report.source, report.destination, *report.sequence, load_big_u16(&icmp[6])};
}

// The writers below fill in bytes that start as zeros.
void write_ip_header(uint8_t* ip, const Fragment::Key& key, size_t body_size,
                     bool may_be_cut = false) {
  ip[0] = 0x45;
  store_big_u16(ip + 2, kIpHeaderSize + body_size);
  store_big_u16(ip + 4, key.identification);
  store_big_u16(ip + 6, may_be_cut ? 0 : kDontFragment);
  ip[8] = 64;
  ip[9] = key.protocol;
  store_big_u32(ip + 12, key.source);
  store_big_u32(ip + 16, key.destination);
  store_big_u16(ip + 10, ~sum_of({ip, kIpHeaderSize}));
}

void write_ports_and_sequence(uint8_t* tcp, Endpoint from, Endpoint to, uint32_t sequence) {
  store_big_u16(tcp, from.port);
  store_big_u16(tcp + 2, to.port);
  store_big_u32(tcp + 4, sequence);
}

void write_options(uint8_t* at, const Segment& segment) {
  // Pads the option to whole words, and returns the place of its value.
  const auto add = [&at](Option kind, uint8_t size) {
    at = std::fill_n(at, (4 - size % 4) % 4, kPadding);
    at[0] = kind;
    at[1] = size;
    return std::exchange(at, at + size) + 2;
  };
  if (segment.mss) store_big_u16(add(kMss, 4), *segment.mss);
  if (segment.window_scale) *add(kWindowScale, 3) = *segment.window_scale;
  if (segment.sack_permitted) add(kSackPermitted, 2);
  if (segment.timestamps) {
    uint8_t* value = add(kTimestamps, 10);
    store_big_u32(value, segment.timestamps->value);
    store_big_u32(value + 4, segment.timestamps->echo);
  }
  if (segment.sack_count == 0) return;
  uint8_t* value = add(kSack, 2 + 8 * segment.sack_count);
  for (size_t i = 0; i < segment.sack_count; ++i) {
    store_big_u32(value + 8 * i, segment.sacks[i].begin);
    store_big_u32(value + 8 * i + 4, segment.sacks[i].end);
  }
}

// Nothing would send it again in smaller pieces, so routers may cut it.
void append_icmp(Bytes& batch, const Fragment::Key& key, uint8_t type, uint8_t code,
                 ByteView rest) {
  std::array<uint8_t, kOffloadHeaderSize + kIpHeaderSize + 4> headers{};
  uint8_t* ip = &headers[kOffloadHeaderSize];
  write_ip_header(ip, key, 4 + rest.size(), true);
  uint8_t* icmp = ip + kIpHeaderSize;
  icmp[0] = type;
  icmp[1] = code;
  store_big_u16(icmp + 2, ~fold(load_big_u16(icmp) + sum_of(rest)));
  begin_packet(batch, headers.size() + rest.size());
  append(batch, headers);
  append(batch, rest);
}

}  // namespace

size_t Segment::options_size() const {
  return 4 * (mss.has_value() + window_scale.has_value() + sack_permitted) + (timestamps ? 12 : 0) +
         (sack_count > 0 ? 4 + 8 * sack_count : 0);
}

Packet parse_packet(ByteView packet) {
  const auto datagram = parse_datagram(packet);
  if (!datagram || sum_of(datagram->header) != 0xffff) return {};
  if (datagram->protocol == IPPROTO_ICMP) return parse_icmp(*datagram);
  if (datagram->protocol == IPPROTO_UDP) return parse_udp(packet, *datagram);
  Segment segment;
  if (!parse_tcp(packet, *datagram, segment) || !checksum_holds(packet, *datagram)) return {};
  return segment;
}

std::optional<Segment> parse_segment(ByteView packet) {
  const Packet parsed = parse_packet(packet);
  if (const auto* segment = std::get_if<Segment>(&parsed)) return *segment;
  return {};
}

std::optional<Segment> peek_segment(ByteView packet) {
  const auto datagram = parse_datagram(packet);
  Segment segment;
  if (!datagram || !parse_tcp(packet, *datagram, segment)) return {};
  return segment;
}

std::optional<Fragment> parse_fragment(ByteView packet) {
  const auto piece = parse_datagram_or_fragment(packet);
  if (!piece || piece->fragment_bits() == 0 || sum_of(piece->header) != 0xffff) return {};
  const size_t offset = (piece->fragment_bits() & kFragmentOffset) * 8;
  if (piece->body.empty() || kIpHeaderSize + offset + piece->body.size() > UINT16_MAX) return {};
  return Fragment{
      {piece->source, piece->destination, piece->protocol, load_big_u16(&piece->header[4])},
      offset,
      (piece->fragment_bits() & kMoreFragments) == 0,
      piece->body};
}

Bytes packet_of(const Fragment::Key& key, ByteView body) {
  Bytes packet(kOffloadHeaderSize + kIpHeaderSize);
  write_ip_header(&packet[kOffloadHeaderSize], key, body.size());
  append(packet, body);
  return packet;
}

void append_headers(Bytes& batch, const Segment& segment, size_t payload_size) {
  constexpr size_t kMaxOptionsSize = 40;
  INVARIANT(segment.options_size() <= kMaxOptionsSize && payload_size <= kMaxPayloadSize);
  const size_t tcp_header_size = kTcpHeaderSize + segment.options_size();
  const size_t tcp_size = tcp_header_size + payload_size;
  std::array<uint8_t, kOffloadHeaderSize + kBareHeadersSize + kMaxOptionsSize> headers{};

  headers[0] = kNeedsChecksum;
  if (segment.piece_size != 0 && payload_size > segment.piece_size) {
    headers[1] = kSegmentTcpV4;
    store_little_u16(&headers[2], kIpHeaderSize + tcp_header_size);
    store_little_u16(&headers[4], segment.piece_size);
  }
  store_little_u16(&headers[6], kIpHeaderSize);
  store_little_u16(&headers[8], kTcpChecksumAt);

  uint8_t* ip = &headers[kOffloadHeaderSize];
  write_ip_header(
      ip,
      {segment.source.address, segment.destination.address, IPPROTO_TCP, segment.identification},
      tcp_size, segment.may_be_cut);

  uint8_t* tcp = ip + kIpHeaderSize;
  write_ports_and_sequence(tcp, segment.source, segment.destination, segment.sequence);
  store_big_u32(tcp + 8, segment.acknowledgment);
  tcp[12] = tcp_header_size / 4 << 4;
  tcp[13] = segment.flags;
  store_big_u16(tcp + 14, segment.window);
  store_big_u16(tcp + 18, segment.urgent_pointer);
  store_big_u16(
      tcp + kTcpChecksumAt,
      fold(pseudo_header_sum(segment.source.address, segment.destination.address, tcp_size)));
  write_options(tcp + kTcpHeaderSize, segment);

  const size_t size = kOffloadHeaderSize + kIpHeaderSize + tcp_header_size;
  begin_packet(batch, size + payload_size);
  append(batch, {headers.data(), size});
}

void append_segment(Bytes& batch, const Segment& segment) {
  append_headers(batch, segment, segment.payload.size());
  append(batch, segment.payload);
}

void append_echo_reply(Bytes& batch, const EchoRequest& request, uint16_t identification) {
  append_icmp(batch, {request.destination, request.source, IPPROTO_ICMP, identification},
              kEchoReply, 0, request.body);
}

void append_too_big(Bytes& batch, Ipv4 router, const TooBig& report) {
  std::array<uint8_t, 4 + kIpHeaderSize + kQuotedSize> rest{};
  store_big_u16(&rest[2], report.mtu);
  write_ip_header(&rest[4], {report.source.address, report.destination.address, IPPROTO_TCP},
                  report.mtu);
  write_ports_and_sequence(&rest[4 + kIpHeaderSize], report.source, report.destination,
                           report.sequence);
  append_icmp(batch, {router, report.source.address, IPPROTO_ICMP}, kUnreachable,
              kFragmentationNeeded, rest);
}

void append_unreachable(Bytes& batch, const Unreachable& report) {
  constexpr std::array kCodes{kNoNetwork, kNoHost, kNoPort};
  const uint8_t protocol = report.sequence ? IPPROTO_TCP : IPPROTO_UDP;
  std::array<uint8_t, 4 + kIpHeaderSize + kQuotedSize> rest{};
  write_ip_header(&rest[4], {report.source.address, report.destination.address, protocol},
                  kQuotedSize);
  write_ports_and_sequence(&rest[4 + kIpHeaderSize], report.source, report.destination,
                           report.sequence.value_or(0));
  append_icmp(batch, {report.destination.address, report.source.address, IPPROTO_ICMP},
              kUnreachable, kCodes.at(static_cast<size_t>(report.what)), rest);
}

void append_datagram(Bytes& batch, const Datagram& datagram, uint16_t identification) {
  const auto& [source, destination, payload] = datagram;
  const size_t size = kUdpHeaderSize + payload.size();
  INVARIANT(kIpHeaderSize + size <= UINT16_MAX);
  std::array<uint8_t, kOffloadHeaderSize + kIpHeaderSize + kUdpHeaderSize> headers{};
  uint8_t* ip = &headers[kOffloadHeaderSize];
  write_ip_header(ip, {source.address, destination.address, IPPROTO_UDP, identification}, size,
                  true);
  uint8_t* udp = ip + kIpHeaderSize;
  store_big_u16(udp, source.port);
  store_big_u16(udp + 2, destination.port);
  store_big_u16(udp + 4, size);
  const uint16_t sum =
      fold(pseudo_header_sum(source.address, destination.address, size, IPPROTO_UDP) +
           sum_of({udp, kUdpHeaderSize}) + sum_of(payload));
  store_big_u16(udp + 6, sum == 0xffff ? sum : ~sum);  // Zero would mean none.
  begin_packet(batch, headers.size() + payload.size());
  append(batch, headers);
  append(batch, payload);
}

Segment reset_for(const Segment& segment) {
  Segment reset{.source = segment.destination, .destination = segment.source, .flags = kRst};
  if (segment.has(kAck)) {
    reset.sequence = segment.acknowledgment;
  } else {
    reset.flags |= kAck;
    reset.acknowledgment = segment.sequence + segment.length();
  }
  return reset;
}

void complete_checksum(MutableBytes packet) {
  if (packet.size() < kOffloadHeaderSize || (packet[0] & kNeedsChecksum) == 0) return;
  const size_t start = kOffloadHeaderSize + load_little_u16(&packet[6]);
  const size_t at = start + load_little_u16(&packet[8]);
  if (at + 2 > packet.size()) return;
  store_big_u16(&packet[at], ~sum_of(packet.subspan(start)));
  packet[0] = 0;
}

}  // namespace understudy::tcp
