// Tests of packets run once for each family of addresses.
#pragma once

#include "tcp/ip.h"

namespace understudy::tcp {

inline const bool kOverIpv6 = std::getenv("OVER_IPV6") != nullptr;

inline IpAddress in_family(Ipv4 address) {
  return kOverIpv6 ? IpAddress::of(0x2001'0db8'0000'0000 | address, address) : address;
}

// One that leaves as much room for TCP.
inline uint16_t mtu_like(uint16_t of_v4) {
  return of_v4 + ip_header_size(in_family(0)) - kV4HeaderSize;
}

}  // namespace understudy::tcp
