#include "base/endpoint.h"

#include <arpa/inet.h>

#include <charconv>

#include "base/error.h"

namespace understudy {

Ipv4 parse_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) {
    throw Error("\"{}\" is not an IPv4 address such as 10.1.0.1", text);
  }
  return ntohl(address.s_addr);
}

uint16_t parse_port(std::string_view text) {
  uint16_t port = 0;
  return std::from_chars(text.begin(), text.end(), port).ptr == text.end() ? port : 0;
}

Endpoint parse_endpoint(const std::string& text) {
  const size_t colon = text.rfind(':');
  const uint16_t port = colon == std::string::npos ? 0 : parse_port(text.substr(colon + 1));
  if (port != 0) return {parse_address(text.substr(0, colon)), port};
  throw Error("\"{}\" is not an address and port such as 10.1.0.1:7400", text);
}

std::string format_address(Ipv4 address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

std::string format_endpoint(Endpoint endpoint) {
  return fmt::format("{}:{}", format_address(endpoint.address), endpoint.port);
}

sockaddr_in to_sockaddr(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address)}, {}};
}

Endpoint from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

}  // namespace understudy
