// Addresses of either family: clients', peers' and virtual ones. Nodes have only IPv4's.
#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "base/endpoint.h"

namespace understudy {

// IPv4's are held in their mapped form (RFC 4291, 2.5.5.2), and encoded without its prefix.
class IpAddress {
 public:
  using Octets = std::array<uint8_t, 16>;

  constexpr IpAddress() = default;
  constexpr explicit IpAddress(const Octets& octets) : octets_(octets) {}
  constexpr IpAddress(Ipv4 address) : IpAddress(of(0, kMapped << 32 | address)) {}
  static constexpr IpAddress of(uint64_t high, uint64_t low) {
    using boost::endian::native_to_big;
    return IpAddress(std::bit_cast<Octets>(Halves{native_to_big(high), native_to_big(low)}));
  }
  // Throws an Error that quotes the text.
  static IpAddress parse(const std::string& text);

  const Octets& octets() const { return octets_; }
  uint64_t high() const { return boost::endian::load_big_u64(&octets_[0]); }
  uint64_t low() const { return boost::endian::load_big_u64(&octets_[8]); }
  Ipv4 v4() const { return static_cast<Ipv4>(low()); }
  std::string text() const;

  bool is_v4() const { return high() == 0 && low() >> 32 == kMapped; }
  int family() const { return is_v4() ? AF_INET : AF_INET6; }
  bool is_any() const { return is_v4() ? v4() == INADDR_ANY : *this == IpAddress(); }
  bool is_loopback() const { return is_v4() ? v4() >> 24 == IN_LOOPBACKNET : *this == of(0, 1); }
  bool is_unicast() const {
    if (!is_v4()) return !is_any() && octets_[0] != 0xff;
    return v4() >> 24 != 0 && !IN_MULTICAST(v4()) && v4() != INADDR_BROADCAST;
  }

  bool operator==(const IpAddress& other) const {
    return high() == other.high() && low() == other.low();
  }
  auto operator<=>(const IpAddress&) const = default;  // NOLINT(modernize-use-nullptr)

  template <class Archive>
  void fields(Archive& archive) {
    using Form = std::variant<Ipv4, Octets>;
    Form form = is_v4() ? Form(v4()) : Form(octets_);
    archive(form);
    if constexpr (std::is_same_v<Archive, Reader>) {
      *this = std::visit([](const auto& value) { return IpAddress(value); }, form);
    }
  }

 private:
  using Halves = std::array<uint64_t, 2>;
  static constexpr uint64_t kMapped = 0xffff;

  Octets octets_{};
};

struct IpEndpoint {
  constexpr IpEndpoint() = default;
  constexpr IpEndpoint(IpAddress where, uint16_t number) : address(where), port(number) {}
  constexpr IpEndpoint(Endpoint endpoint) : address(endpoint.address), port(endpoint.port) {}
  // As text() writes it: an IPv6 address stands in brackets.
  static IpEndpoint parse(const std::string& text);

  std::string text() const;
  // A sockaddr for a socket of that family.
  Bytes name(int family) const;

  auto operator<=>(const IpEndpoint&) const = default;  // NOLINT(modernize-use-nullptr)
  void fields(auto& archive) { archive(address, port); }

  IpAddress address;
  uint16_t port = 0;
};

// connect(), for a socket of the peer's family.
int connect_socket(int socket, const IpEndpoint& peer);

// What a group answers at: an address of either family, or one of each.
struct DualAddress {
  DualAddress() = default;
  DualAddress(const IpAddress& address) { (address.is_v4() ? v4 : v6) = address; }
  DualAddress(Ipv4 address) : v4(address) {}

  const std::optional<IpAddress>& facing(const IpAddress& peer) const {
    return peer.is_v4() ? v4 : v6;
  }
  bool contains(const IpAddress& address) const { return v4 == address || v6 == address; }
  // IPv4's comes first.
  IpAddress first() const { return v4 ? *v4 : v6.value(); }
  std::vector<IpAddress> all() const;
  std::vector<std::string> texts() const;

  bool operator==(const DualAddress&) const = default;
  void fields(auto& archive) { archive(v4, v6); }

  std::optional<IpAddress> v4;
  std::optional<IpAddress> v6;
};

}  // namespace understudy
