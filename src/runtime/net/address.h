// Socket addresses as the server passes them, and the addresses that its machine appears to have:
// loopback, and the group's virtual addresses.
#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/bytes.h"
#include "base/ip_address.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// A sockaddr of any family, at its true length.
using SocketName = Bytes;

template <class T>
ByteView bytes_of_value(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

// Fails with EINVAL if there are fewer than `least` bytes. Any that are missing count as zeros.
template <class T>
T value_in(ByteView bytes, size_t least = sizeof(T)) {
  if (bytes.size() < least) fail(EINVAL);
  T value{};
  std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof value));
  return value;
}

// Fails with EINVAL if it is too short to have one.
int family_of(ByteView name);

// An endpoint as the server's machine sees it.
struct InetAddress : IpEndpoint {
  using IpEndpoint::IpEndpoint;
  InetAddress(const IpEndpoint& endpoint) : IpEndpoint(endpoint) {}

  static InetAddress any(int family);
  // Fails as bind does if `name` is malformed or of another family.
  static InetAddress parse(int family, ByteView name);

  bool is_v4() const { return address.is_v4(); }
  bool is_any() const { return address.is_any(); }
  bool is_loopback() const { return address.is_loopback(); }
  bool is_local() const;
  // Whether the group has an address of its family.
  bool has_route() const;
  // Where a connection to this address goes, and comes from.
  InetAddress as_destination() const;
  IpAddress source_for_destination() const;
};

}  // namespace understudy::runtime
