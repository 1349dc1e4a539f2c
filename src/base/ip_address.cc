#include "base/ip_address.h"

#include <arpa/inet.h>

namespace understudy {

std::string IpEndpoint::text() const {
  if (address.is_v4()) return format_endpoint(v4());
  std::array<char, INET6_ADDRSTRLEN> text{};
  return fmt::format("[{}]:{}",
                     inet_ntop(AF_INET6, address.octets().data(), text.data(), text.size()), port);
}

}  // namespace understudy
