// The wire formats of RFC 768, 792, 4443, 9293, 7323 and 2018, and the virtio_net_hdr before them.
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
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;
using boost::endian::store_little_u16;

// From <linux/virtio_net.h>, which is not valid C++.
constexpr uint8_t kNeedsChecksum = 1;
constexpr uint8_t kChecksumValid = 2;
constexpr uint8_t kSegmentTcpV4 = 1;
constexpr uint8_t kSegmentTcpV6 = 4;

constexpr size_t kTcpChecksumAt = 16;
constexpr size_t kUdpHeaderSize = 8;
constexpr size_t kIcmpHeaderSize = 8;
constexpr size_t kQuotedSize = 8;  // How much of a TCP header an ICMP error must quote.

enum Option : uint8_t {
  kEndOfOptions = 0,
  kPadding = 1,
  kMss = 2,
  kWindowScale = 3,
  kSackPermitted = 4,
  kSack = 5,
  kTimestamps = 8,
};

// What each family's ICMP calls things. A message's first two bytes are its type and its code.
struct Icmp {
  uint8_t protocol;
  uint8_t echo;
  uint8_t echo_reply;
  uint8_t time_exceeded;
  uint16_t too_big;
  std::array<uint16_t, 3> unreachable;  // By Unreachable::What.
};

const Icmp& icmp_for(const IpAddress& address) {
  static constexpr Icmp kV4{IPPROTO_ICMP, 8, 0, 11, 0x0304, {0x0300, 0x0301, 0x0303}};
  static constexpr Icmp kV6{IPPROTO_ICMPV6, 128, 129, 3, 0x0200, {0x0100, 0x0103, 0x0104}};
  return address.is_v4() ? kV4 : kV6;
}

uint16_t icmp_sum(const Fragment::Key& key, ByteView icmp) {
  return fold((key.source.is_v4() ? 0 : pseudo_header_sum(key, icmp.size())) + sum_of(icmp));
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
  const ByteView tcp = datagram.bytes;
  if (datagram.key.protocol != IPPROTO_TCP || tcp.size() < kTcpHeaderSize) return false;
  const size_t header_size = (tcp[12] >> 4) * 4;
  if (header_size < kTcpHeaderSize || header_size > tcp.size()) return false;
  segment.source = {datagram.key.source, load_big_u16(&tcp[0])};
  segment.destination = {datagram.key.destination, load_big_u16(&tcp[2])};
  segment.sequence = load_big_u32(&tcp[4]);
  segment.acknowledgment = load_big_u32(&tcp[8]);
  segment.flags = tcp[13];
  segment.window = load_big_u16(&tcp[14]);
  segment.urgent_pointer = load_big_u16(&tcp[18]);
  segment.piece_size = packet[1] != 0 ? load_little_u16(&packet[4]) : 0;
  segment.identification = datagram.key.identification;
  segment.may_be_cut = datagram.may_be_cut;
  segment.payload = tcp.subspan(header_size);
  return parse_options(tcp.first(header_size).subspan(kTcpHeaderSize), segment);
}

bool checksum_holds(ByteView packet, const IpPacket& datagram) {
  if ((packet[0] & (kNeedsChecksum | kChecksumValid)) != 0) return true;
  return fold(pseudo_header_sum(datagram.key, datagram.bytes.size()) + sum_of(datagram.bytes)) ==
         0xffff;
}

Packet parse_udp(ByteView packet, const IpPacket& datagram) {
  const ByteView udp = datagram.bytes;
  if (udp.size() < kUdpHeaderSize || load_big_u16(&udp[4]) != udp.size()) return {};
  if (load_big_u16(&udp[6]) != 0 && !checksum_holds(packet, datagram)) return {};
  return Datagram{{datagram.key.source, load_big_u16(&udp[0])},
                  {datagram.key.destination, load_big_u16(&udp[2])},
                  udp.subspan(kUdpHeaderSize)};
}

Packet parse_icmp(const IpPacket& datagram, const Icmp& names) {
  using enum Unreachable::What;
  const ByteView icmp = datagram.bytes;
  if (icmp.size() < kIcmpHeaderSize || icmp_sum(datagram.key, icmp) != 0xffff) return {};
  if (icmp[0] == names.echo) {
    return EchoRequest{datagram.key.source, datagram.key.destination, icmp.subspan(4)};
  }
  const uint16_t kind = load_big_u16(icmp.data());
  const auto [no_network, no_host, no_port] = names.unreachable;
  const bool is_too_big = kind == names.too_big;
  if (icmp[0] != no_host >> 8 && icmp[0] != names.time_exceeded && !is_too_big) return {};
  const auto quoted = parse_quoted_ip(icmp.subspan(kIcmpHeaderSize));
  if (!quoted || quoted->offset != 0 || quoted->bytes.size() < kQuotedSize ||
      quoted->key.source.is_v4() != datagram.key.source.is_v4()) {
    return {};
  }
  Unreachable report{.source = {quoted->key.source, load_big_u16(&quoted->bytes[0])},
                     .destination = {quoted->key.destination, load_big_u16(&quoted->bytes[2])},
                     .what = kind == no_network ? kNetwork
                             : kind == no_port  ? kPort
                                                : kHost};
  if (quoted->key.protocol == IPPROTO_UDP && !is_too_big) return report;
  if (quoted->key.protocol != IPPROTO_TCP) return {};
  report.sequence = load_big_u32(&quoted->bytes[4]);
  if (!is_too_big) return report;
  return TooBig{report.source, report.destination, *report.sequence, load_big_u16(&icmp[6])};
}

// The writers below fill in bytes that start as zeros.
void write_ports_and_sequence(uint8_t* tcp, const IpEndpoint& from, const IpEndpoint& to,
                              uint32_t sequence) {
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
void append_icmp(Bytes& batch, Fragment::Key key, uint16_t kind, ByteView rest) {
  key.protocol = icmp_for(key.source).protocol;
  Bytes packet(kOffloadHeaderSize + ip_header_size(key.source) + 4);
  append(packet, rest);
  uint8_t* icmp = write_ip_header(&packet[kOffloadHeaderSize], key, 4 + rest.size(), true);
  store_big_u16(icmp, kind);
  store_big_u16(icmp + 2, ~icmp_sum(key, {icmp, 4 + rest.size()}));
  append_packet(batch, packet);
}

void append_error(Bytes& batch, const IpAddress& from, uint16_t kind, const Unreachable& about,
                  uint16_t mtu) {
  const uint8_t protocol = about.sequence ? IPPROTO_TCP : IPPROTO_UDP;
  Bytes rest(4 + ip_header_size(from) + kQuotedSize);
  store_big_u16(&rest[2], mtu);
  uint8_t* quoted = write_ip_header(
      &rest[4], {about.source.address, about.destination.address, protocol}, kQuotedSize + mtu);
  write_ports_and_sequence(quoted, about.source, about.destination, about.sequence.value_or(0));
  append_icmp(batch, {from, about.source.address}, kind, rest);
}

}  // namespace

size_t Segment::options_size() const {
  return 4 * (mss.has_value() + window_scale.has_value() + sack_permitted) + (timestamps ? 12 : 0) +
         (sack_count > 0 ? 4 + 8 * sack_count : 0);
}

[[gnu::flatten]] Packet parse_packet(ByteView packet) {
  const auto datagram = parse_ip(packet);
  if (!datagram || !datagram->is_whole() || !datagram->header_is_intact()) return {};
  const Icmp& icmp = icmp_for(datagram->key.source);
  if (datagram->key.protocol == icmp.protocol) return parse_icmp(*datagram, icmp);
  if (datagram->key.protocol == IPPROTO_UDP) return parse_udp(packet, *datagram);
  Segment segment;
  if (!parse_tcp(packet, *datagram, segment) || !checksum_holds(packet, *datagram)) return {};
  return segment;
}

std::optional<Segment> parse_segment(ByteView packet) {
  const Packet parsed = parse_packet(packet);
  if (const auto* segment = std::get_if<Segment>(&parsed)) return *segment;
  return {};
}

[[gnu::flatten]] std::optional<Segment> peek_segment(ByteView packet) {
  const auto datagram = parse_ip(packet);
  Segment segment;
  if (!datagram || !datagram->is_whole() || !parse_tcp(packet, *datagram, segment)) return {};
  return segment;
}

void append_headers(Bytes& batch, const Segment& segment, size_t payload_size) {
  INVARIANT(segment.options_size() <= kMaxOptionsSize && payload_size <= kMaxPayloadSize);
  const size_t tcp_header_size = kTcpHeaderSize + segment.options_size();
  const size_t tcp_size = tcp_header_size + payload_size;
  const Fragment::Key key{segment.source.address, segment.destination.address, IPPROTO_TCP,
                          segment.identification};
  const size_t ip_size = ip_header_size(key.source);
  std::array<uint8_t, kOffloadHeaderSize + kV6HeaderSize + kTcpHeaderSize + kMaxOptionsSize>
      headers{};

  headers[0] = kNeedsChecksum;
  if (segment.piece_size != 0 && payload_size > segment.piece_size) {
    headers[1] = key.source.is_v4() ? kSegmentTcpV4 : kSegmentTcpV6;
    store_little_u16(&headers[2], ip_size + tcp_header_size);
    store_little_u16(&headers[4], segment.piece_size);
  }
  store_little_u16(&headers[6], ip_size);
  store_little_u16(&headers[8], kTcpChecksumAt);

  uint8_t* tcp = write_ip_header(&headers[kOffloadHeaderSize], key, tcp_size, segment.may_be_cut);
  write_ports_and_sequence(tcp, segment.source, segment.destination, segment.sequence);
  store_big_u32(tcp + 8, segment.acknowledgment);
  tcp[12] = tcp_header_size / 4 << 4;
  tcp[13] = segment.flags;
  store_big_u16(tcp + 14, segment.window);
  store_big_u16(tcp + 18, segment.urgent_pointer);
  store_big_u16(tcp + kTcpChecksumAt, fold(pseudo_header_sum(key, tcp_size)));
  write_options(tcp + kTcpHeaderSize, segment);

  const size_t size = kOffloadHeaderSize + ip_size + tcp_header_size;
  begin_packet(batch, size + payload_size);
  append(batch, {headers.data(), size});
}

void append_segment(Bytes& batch, const Segment& segment) {
  append_headers(batch, segment, segment.payload.size());
  append(batch, segment.payload);
}

void append_echo_reply(Bytes& batch, const EchoRequest& request, uint16_t identification) {
  append_icmp(batch, {request.destination, request.source, 0, identification},
              icmp_for(request.source).echo_reply << 8, request.body);
}

void append_too_big(Bytes& batch, const IpAddress& router, const TooBig& report) {
  append_error(batch, router, icmp_for(router).too_big,
               {report.source, report.destination, report.sequence}, report.mtu);
}

void append_unreachable(Bytes& batch, const Unreachable& report) {
  const IpAddress& from = report.destination.address;
  append_error(batch, from, icmp_for(from).unreachable.at(static_cast<size_t>(report.what)), report,
               0);
}

void append_datagram(Bytes& batch, const Datagram& datagram, uint16_t identification) {
  const auto& [source, destination, payload] = datagram;
  const size_t size = kUdpHeaderSize + payload.size();
  const Fragment::Key key{source.address, destination.address, IPPROTO_UDP, identification};
  INVARIANT(ip_header_size(key.source) + size <= UINT16_MAX);
  Bytes headers(kOffloadHeaderSize + ip_header_size(key.source) + kUdpHeaderSize);
  uint8_t* udp = write_ip_header(&headers[kOffloadHeaderSize], key, size, true);
  store_big_u16(udp, source.port);
  store_big_u16(udp + 2, destination.port);
  store_big_u16(udp + 4, size);
  const uint16_t sum =
      fold(pseudo_header_sum(key, size) + sum_of({udp, kUdpHeaderSize}) + sum_of(payload));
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
