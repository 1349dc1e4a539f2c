// IPv4 addresses and ports, in host byte order.
#pragma once

#include <netinet/in.h>

#include <compare>
#include <cstdint>
#include <string>

namespace understudy {

using Ipv4 = uint32_t;

struct Endpoint {
  Ipv4 address = 0;
  uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// Zero if it is none.
uint16_t parse_port(std::string_view text);
// These throw an Error that quotes the text.
Ipv4 parse_address(const std::string& text);
Endpoint parse_endpoint(const std::string& text);

std::string format_address(Ipv4 address);
std::string format_endpoint(Endpoint endpoint);

sockaddr_in to_sockaddr(Endpoint endpoint);
Endpoint from_sockaddr(const sockaddr_in& address);

}  // namespace understudy
