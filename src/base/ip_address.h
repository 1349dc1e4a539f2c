// An address of either family, for all that is stored or logged.
#pragma once

#include <array>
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
  IpAddress(Ipv4 address) : octets_(kMapped) {
    boost::endian::store_big_u32(&octets_[kPrefixSize], address);
  }

  const Octets& octets() const { return octets_; }
  bool is_v4() const { return std::equal(&kMapped[0], &kMapped[kPrefixSize], octets_.begin()); }
  Ipv4 v4() const { return boost::endian::load_big_u32(&octets_[kPrefixSize]); }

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
  static constexpr size_t kPrefixSize = 12;
  static constexpr Octets kMapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

  Octets octets_{};
};

struct IpEndpoint {
  IpEndpoint() = default;
  IpEndpoint(IpAddress where, uint16_t number) : address(where), port(number) {}
  IpEndpoint(Endpoint endpoint) : address(endpoint.address), port(endpoint.port) {}

  Endpoint v4() const { return {address.v4(), port}; }
  std::string text() const;

  auto operator<=>(const IpEndpoint&) const = default;  // NOLINT(modernize-use-nullptr)
  void fields(auto& archive) { archive(address, port); }

  IpAddress address;
  uint16_t port = 0;
};

}  // namespace understudy
