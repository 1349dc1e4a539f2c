#include "base/ip_address.h"

#include <arpa/inet.h>

namespace understudy {

IpAddress IpAddress::parse(const std::string& text) {
  if (text.find(':') == std::string::npos) return parse_address(text);
  Octets octets{};
  if (inet_pton(AF_INET6, text.c_str(), octets.data()) != 1) {
    throw Error("\"{}\" is not an address such as 10.1.0.1 or 2001:db8::1", text);
  }
  return IpAddress(octets);
}

std::string IpAddress::text() const {
  if (is_v4()) return format_address(v4());
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, octets_.data(), text.data(), text.size());
}

IpEndpoint IpEndpoint::parse(const std::string& text) {
  const size_t end = text.find("]:");
  if (!text.starts_with('[') || end == std::string::npos) return parse_endpoint(text);
  const uint16_t port = parse_port(text.substr(end + 2));
  if (port == 0) throw Error("\"{}\" is not an address and port such as [2001:db8::1]:445", text);
  return {IpAddress::parse(text.substr(1, end - 1)), port};
}

std::string IpEndpoint::text() const {
  return address.is_v4() ? format_endpoint({address.v4(), port})
                         : fmt::format("[{}]:{}", address.text(), port);
}

Bytes IpEndpoint::name(int family) const {
  const auto copy = [](const auto& name) {
    return copy_of({reinterpret_cast<const uint8_t*>(&name), sizeof name});
  };
  if (family == AF_INET) return copy(to_sockaddr({address.v4(), port}));
  return copy(sockaddr_in6{.sin6_family = AF_INET6,
                           .sin6_port = htons(port),
                           .sin6_addr = std::bit_cast<in6_addr>(address.octets())});
}

int connect_socket(int socket, const IpEndpoint& peer) {
  const Bytes name = peer.name(peer.address.family());
  return connect(socket, reinterpret_cast<const sockaddr*>(name.data()), name.size());
}

std::vector<IpAddress> DualAddress::all() const {
  std::vector<IpAddress> all;
  if (v4) all.push_back(*v4);
  if (v6) all.push_back(*v6);
  return all;
}

std::vector<std::string> DualAddress::texts() const {
  std::vector<std::string> texts;
  for (const IpAddress& address : all()) texts.push_back(address.text());
  return texts;
}

}  // namespace understudy
