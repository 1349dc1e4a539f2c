#include "base/own_address.h"

#include <netinet/in.h>

#include "base/error.h"
#include "base/fd.h"

namespace understudy {

bool is_loopback(Ipv4 address) {
  return address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// Linux sends to one of its own addresses from that same address.
bool is_own_address(Ipv4 address) {
  const Fd probe(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_in end = to_sockaddr({address, 0});
  socklen_t size = sizeof end;
  auto* generic = reinterpret_cast<sockaddr*>(&end);
  if (connect(probe.get(), generic, size) != 0) return false;
  must(getsockname(probe.get(), generic, &size), "getsockname");
  return is_loopback(address) || from_sockaddr(end).address == address;
}

}  // namespace understudy
