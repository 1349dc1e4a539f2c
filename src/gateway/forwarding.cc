#include "gateway/forwarding.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "base/error.h"
#include "gateway/tun.h"

namespace understudy::gateway {
namespace {

// An interface may vanish at any moment, and then forwards nothing.
bool is_on(std::string_view family, const std::string& interface) {
  int value = 0;
  std::ifstream(fmt::format("/proc/sys/net/{}/conf/{}/forwarding", family, interface)) >> value;
  return value != 0;
}

// A line of names, and then one of values. InAddrErrors is the fifth (RFC 1213).
uint64_t count_refusals() {
  std::ifstream table("/proc/self/net/snmp");
  std::string skipped;
  std::getline(table, skipped) >> skipped;
  uint64_t value = 0;
  for (int column = 0; column < 5; ++column) table >> value;
  return value;
}

}  // namespace

bool forwards_from(const std::string& interface) {
  return is_on("ipv4", interface);
}

Forwarding Forwarding::of_this_host(const std::vector<DualAddress>& addresses) {
  const auto some_have = [&](auto family) {
    return std::ranges::any_of(
        addresses, [](const auto& one) { return one.has_value(); }, family);
  };
  Forwarding found{.is_wanted = forwards_from("all"),
                   .lacks_v6 = some_have(&DualAddress::v6) && !is_on("ipv6", "all"),
                   .refusals = count_refusals()};
  if (!some_have(&DualAddress::v4)) return found;
  ifaddrs* first = nullptr;
  must(getifaddrs(&first), "cannot list this host's interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const std::string name = entry->ifa_name;
    const bool is_link = entry->ifa_addr == nullptr || entry->ifa_addr->sa_family == AF_PACKET;
    if (!is_link || (entry->ifa_flags & (IFF_UP | IFF_LOOPBACK | IFF_SLAVE)) != IFF_UP ||
        Tun::is_device_name(name)) {
      continue;
    }
    if (forwards_from(name)) {
      found.on_somewhere = true;
    } else {
      found.off.push_back(name);
    }
  }
  return found;
}

std::string Forwarding::gap() const {
  if (lacks_v6 && !is_blocked()) {
    return "IPv6 forwarding is off, so only clients on that host can use it: run `sysctl "
           "net.ipv6.conf.all.forwarding=1`, and put that setting in /etc/sysctl.d";
  }
  if (off.empty()) return "";
  if (!is_wanted && !on_somewhere) {
    return "forwarding is off, so only clients on that host can connect: run `sysctl "
           "net.ipv4.ip_forward=1`, and put that setting in /etc/sysctl.d";
  }
  // That is how sysctl spells a dot in a name.
  std::string key = off.front();
  std::ranges::replace(key, '.', '/');
  return fmt::format(
      "forwarding is off for clients that come in on {}: if any do, run `sysctl "
      "net.ipv4.conf.{}.forwarding=1`, and put that setting in /etc/sysctl.d{}",
      fmt::join(off, ", "), key,
      is_blocked() ? "; if all are on that host, set net.ipv4.ip_forward=0" : "");
}

}  // namespace understudy::gateway
