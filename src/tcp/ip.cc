#include "tcp/ip.h"

#include "base/packet_batch.h"

namespace understudy::tcp {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::load_little_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr uint8_t kHopLimit = 64;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint16_t kFragmentOffset = 0x1fff;  // In units of eight bytes.
constexpr size_t kExtensionUnit = 8;          // And the size of a fragment's header.

// `cut_short` allows fewer bytes than the header counts.
std::optional<IpPacket> parse_v4(ByteView ip, bool cut_short) {
  const size_t size = (ip[0] & 0xf) * 4;
  const size_t total = cut_short ? ip.size() : load_big_u16(&ip[2]);
  if (size < kV4HeaderSize || size > total || total > ip.size()) return {};
  const uint16_t bits = load_big_u16(&ip[6]);
  return IpPacket{{{load_big_u32(&ip[12]), load_big_u32(&ip[16]), ip[9], load_big_u16(&ip[4])},
                   size_t{8} * (bits & kFragmentOffset),
                   (bits & kMoreFragments) == 0,
                   ip.first(total).subspan(size)},
                  ip.first(size),
                  (bits & kDontFragment) == 0};
}

// RFC 8200, 4.2. We know no option but padding.
bool may_skip(ByteView options) {
  while (!options.empty()) {
    const size_t size = options[0] == 0 ? 1 : options.size() < 2 ? 2 : 2 + options[1];
    if (options[0] >> 6 != 0 || size > options.size()) return false;
    options = options.subspan(size);
  }
  return true;
}

// Any other, such as a routing header, stays as the protocol, which nobody takes.
bool skip_extensions(IpPacket& packet) {
  uint8_t& next = packet.key.protocol;
  while (packet.is_whole() &&
         (next == IPPROTO_HOPOPTS || next == IPPROTO_DSTOPTS || next == IPPROTO_FRAGMENT)) {
    const ByteView header = packet.bytes;
    if (header.size() < kExtensionUnit) return false;
    size_t size = kExtensionUnit;
    if (next == IPPROTO_FRAGMENT) {
      packet.offset = load_big_u16(&header[2]) & ~7;
      packet.is_last = (header[3] & 1) == 0;
      packet.key.identification = load_big_u32(&header[4]);
    } else {
      size += header[1] * kExtensionUnit;
    }
    if (size > header.size()) return false;
    if (next != IPPROTO_FRAGMENT && !may_skip(header.first(size).subspan(2))) return false;
    next = header[0];
    packet.bytes = header.subspan(size);
  }
  return true;
}

std::optional<IpPacket> parse_v6(ByteView ip, bool cut_short) {
  const size_t total = cut_short ? ip.size() : kV6HeaderSize + load_big_u16(&ip[4]);
  if (total < kV6HeaderSize || total > ip.size()) return {};
  const auto address = [ip](size_t at) {
    return IpAddress::of(load_big_u64(&ip[at]), load_big_u64(&ip[at + 8]));
  };
  IpPacket packet{
      {{address(8), address(24), ip[6]}, 0, true, ip.first(total).subspan(kV6HeaderSize)}};
  // A mapped address would pass for an IPv4 client's.
  if (packet.key.source.is_v4() || packet.key.destination.is_v4()) return {};
  if (!skip_extensions(packet)) return {};
  return packet;
}

std::optional<IpPacket> parse_either(ByteView ip, bool cut_short) {
  if (ip.size() < kV4HeaderSize) return {};
  if (ip[0] >> 4 == 4) return parse_v4(ip, cut_short);
  return ip[0] >> 4 == 6 ? parse_v6(ip, cut_short) : std::nullopt;
}

}  // namespace

bool IpPacket::header_is_intact() const {
  return checked_header.empty() || sum_of(checked_header) == 0xffff;
}

std::optional<IpPacket> parse_ip(ByteView packet) {
  if (packet.size() < kOffloadHeaderSize) return {};
  return parse_either(packet.subspan(kOffloadHeaderSize), false);
}

std::optional<IpPacket> parse_quoted_ip(ByteView ip) {
  return parse_either(ip, true);
}

std::optional<Fragment> parse_fragment(ByteView packet) {
  const std::optional<IpPacket> piece = parse_ip(packet);
  if (!piece || piece->is_whole() || !piece->header_is_intact() || piece->bytes.empty() ||
      ip_header_size(piece->key.source) + piece->offset + piece->bytes.size() > UINT16_MAX) {
    return {};
  }
  return piece;
}

Bytes packet_of(const Fragment::Key& key, ByteView body) {
  Bytes packet(kOffloadHeaderSize + ip_header_size(key.source));
  write_ip_header(&packet[kOffloadHeaderSize], key, body.size());
  append(packet, body);
  return packet;
}

bool needs_cutting(ByteView packet) {
  if (packet.size() <= kOffloadHeaderSize + kSmallestV6Mtu) return false;
  const ByteView ip = packet.subspan(kOffloadHeaderSize);
  return ip[0] >> 4 == 6 && ip[6] != IPPROTO_TCP && parse_ip(packet);
}

Bytes cut_into_batch(ByteView packet, uint32_t identification) {
  constexpr size_t kPieceSize = kSmallestV6Mtu - kV6HeaderSize - kExtensionUnit;
  const IpPacket whole = parse_ip(packet).value();
  Bytes batch;
  for (size_t offset = 0; offset < whole.bytes.size(); offset += kPieceSize) {
    const ByteView rest = whole.bytes.subspan(offset);
    Bytes body(kExtensionUnit);
    body[0] = whole.key.protocol;
    store_big_u16(&body[2], offset | (rest.size() > kPieceSize ? 1 : 0));
    store_big_u32(&body[4], identification);
    append(body, rest.first(std::min(kPieceSize, rest.size())));
    append_packet(batch,
                  packet_of({whole.key.source, whole.key.destination, IPPROTO_FRAGMENT}, body));
  }
  return batch;
}

uint8_t* write_ip_header(uint8_t* ip, const Fragment::Key& key, size_t body_size, bool may_be_cut) {
  if (!key.source.is_v4()) {
    ip[0] = 0x60;
    store_big_u16(ip + 4, body_size);
    ip[6] = key.protocol;
    ip[7] = kHopLimit;
    std::ranges::copy(key.source.octets(), ip + 8);
    std::ranges::copy(key.destination.octets(), ip + 24);
    return ip + kV6HeaderSize;
  }
  ip[0] = 0x45;
  store_big_u16(ip + 2, kV4HeaderSize + body_size);
  store_big_u16(ip + 4, key.identification);
  store_big_u16(ip + 6, may_be_cut ? 0 : kDontFragment);
  ip[8] = kHopLimit;
  ip[9] = key.protocol;
  store_big_u32(ip + 12, key.source.v4());
  store_big_u32(ip + 16, key.destination.v4());
  store_big_u16(ip + 10, ~sum_of({ip, kV4HeaderSize}));
  return ip + kV4HeaderSize;
}

uint16_t fold(uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// It may be taken in either byte order.
uint16_t sum_of(ByteView bytes) {
  uint64_t sum = 0;
  size_t at = 0;
  for (; at + 4 <= bytes.size(); at += 4) sum += load_little_u32(&bytes[at]);
  for (; at < bytes.size(); ++at) sum += uint64_t{bytes[at]} << (at % 2 * 8);
  return boost::endian::endian_reverse(fold(sum));
}

uint64_t pseudo_header_sum(const Fragment::Key& key, size_t size) {
  const auto sum = [](const IpAddress& address) -> uint64_t {
    return address.is_v4() ? address.v4() : sum_of(address.octets());
  };
  return sum(key.source) + sum(key.destination) + key.protocol + size;
}

}  // namespace understudy::tcp
