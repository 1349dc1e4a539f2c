#include "runtime/net/address.h"

#include <bit>

#include "runtime/host/host.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {
namespace {

constexpr IpAddress kLoopbackV6({0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1});

}  // namespace

int family_of(ByteView name) {
  return value_in<sa_family_t>(name);
}

InetAddress InetAddress::any(int family) {
  return {family == AF_INET ? INADDR_ANY : IpAddress(), 0};
}

InetAddress InetAddress::parse(int family, ByteView name) {
  const auto raw = value_in<sockaddr_in6>(
      name, family == AF_INET ? sizeof(sockaddr_in) : offsetof(sockaddr_in6, sin6_scope_id));
  if (raw.sin6_family != family) fail(EAFNOSUPPORT);
  if (family == AF_INET) return from_sockaddr(value_in<sockaddr_in>(name));
  return {IpAddress(std::bit_cast<IpAddress::Octets>(raw.sin6_addr)), ntohs(raw.sin6_port)};
}

bool InetAddress::is_any() const {
  return address == (is_v4() ? INADDR_ANY : IpAddress());
}

bool InetAddress::is_loopback() const {
  return is_v4() ? address.v4() >> 24 == IN_LOOPBACKNET : address == kLoopbackV6;
}

bool InetAddress::is_local() const {
  return is_any() || is_loopback() || address == host.server.virtual_address;
}

bool InetAddress::is_unicast() const {
  if (!is_v4()) return address.octets()[0] != 0xff;
  return address.v4() >> 24 != 0 && address.v4() < INADDR_UNSPEC_GROUP;
}

InetAddress InetAddress::as_destination() const {
  if (!is_any()) return *this;
  return {is_v4() ? INADDR_LOOPBACK : kLoopbackV6, port};
}

IpAddress InetAddress::source_for_destination() const {
  if (!is_v4()) return kLoopbackV6;
  return is_loopback() ? INADDR_LOOPBACK : host.server.virtual_address;
}

SocketName InetAddress::name(int family) const {
  if (family == AF_INET) return copy_of(bytes_of_value(to_sockaddr(v4())));
  return copy_of(
      bytes_of_value(sockaddr_in6{.sin6_family = AF_INET6,
                                  .sin6_port = htons(port),
                                  .sin6_addr = std::bit_cast<in6_addr>(address.octets())}));
}

}  // namespace understudy::runtime
