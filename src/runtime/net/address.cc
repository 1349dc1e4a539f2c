#include "runtime/net/address.h"

#include <bit>

#include "runtime/host/host.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {
namespace {

constexpr IpAddress kLoopbackV6 = IpAddress::of(0, 1);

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

bool InetAddress::is_local() const {
  return is_any() || is_loopback() || host.server.virtual_address.contains(address);
}

bool InetAddress::has_route() const {
  return host.server.virtual_address.facing(address).has_value();
}

InetAddress InetAddress::as_destination() const {
  if (!is_any()) return *this;
  return {is_v4() ? INADDR_LOOPBACK : kLoopbackV6, port};
}

IpAddress InetAddress::source_for_destination() const {
  if (!is_loopback() && has_route()) return *host.server.virtual_address.facing(address);
  return is_v4() ? INADDR_LOOPBACK : kLoopbackV6;
}

}  // namespace understudy::runtime
