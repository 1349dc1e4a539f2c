#include "runtime/net/interfaces.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>

#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/net/local_socket.h"

namespace understudy::runtime {
namespace {

struct Interface {
  int index;
  std::array<char, IFNAMSIZ> name;
  uint16_t type;
  uint16_t flags;
  int mtu;
  DualAddress address;
  uint8_t prefix;
  uint8_t prefix_v6;

  Ipv4 mask() const { return UINT32_MAX << (32 - prefix); }
  Ipv4 broadcast() const { return address.v4.value().v4() | ~mask(); }
  ByteView label() const { return bytes_of({name.data(), std::strlen(name.data()) + 1}); }
};

std::array<Interface, 2> interfaces() {
  constexpr uint16_t kUp = IFF_UP | IFF_RUNNING;
  DualAddress loopback = INADDR_LOOPBACK;
  if (host.server.virtual_address.v6) loopback.v6 = IpAddress::of(0, 1);
  return {{{1, {"lo"}, ARPHRD_LOOPBACK, kUp | IFF_LOOPBACK, 65536, loopback, 8, 128},
           {2,
            {"eth0"},
            ARPHRD_ETHER,
            kUp | IFF_BROADCAST,
            1500,
            host.server.virtual_address,
            24,
            64}}};
}

void set_address(ifreq& answer, Ipv4 address) {
  const sockaddr_in name = to_sockaddr({address});
  std::memcpy(&answer.ifr_addr, &name, sizeof name);
}

Result list_interfaces(Address argument) {
  const auto list = guest::read<ifconf>(argument);
  const auto array = reinterpret_cast<Address>(list.ifc_buf);
  int size = 0;
  for (const Interface& interface : interfaces()) {
    if (!interface.address.v4) continue;
    ifreq entry{};
    if (array != 0 && size + static_cast<int>(sizeof entry) > list.ifc_len) break;
    std::memcpy(entry.ifr_name, interface.name.data(), IFNAMSIZ);
    set_address(entry, interface.address.v4->v4());
    if (array != 0) guest::write(array + size, entry);
    size += sizeof entry;
  }
  guest::write(argument, size);
  return 0;
}

Result describe(const Interface& interface, uint32_t request, ifreq& answer) {
  if (request == SIOCGIFNAME) std::memcpy(answer.ifr_name, interface.name.data(), IFNAMSIZ);
  if (request == SIOCGIFINDEX) answer.ifr_ifindex = interface.index;
  if (request == SIOCGIFFLAGS) answer.ifr_flags = static_cast<int16_t>(interface.flags);
  if (request == SIOCGIFMTU) answer.ifr_mtu = interface.mtu;
  if (request == SIOCGIFHWADDR) answer.ifr_hwaddr = {.sa_family = interface.type};
  if (request == SIOCGIFADDR || request == SIOCGIFNETMASK || request == SIOCGIFBRDADDR) {
    if (!interface.address.v4) return -EADDRNOTAVAIL;
    set_address(answer, interface.address.v4->v4());
  }
  if (request == SIOCGIFNETMASK) set_address(answer, interface.mask());
  if (request == SIOCGIFBRDADDR) set_address(answer, interface.broadcast());
  return request == SIOCETHTOOL ? -EOPNOTSUPP : 0;
}

Result describe_interface(uint32_t request, Address argument) {
  auto question = guest::read<ifreq>(argument);
  for (const Interface& interface : interfaces()) {
    const bool matches = request == SIOCGIFNAME
                             ? question.ifr_ifindex == interface.index
                             : strncmp(question.ifr_name, interface.name.data(), IFNAMSIZ) == 0;
    if (!matches) continue;
    const Result result = describe(interface, request, question);
    guest::write(argument, question);
    return result;
  }
  return -ENODEV;
}

void add_attribute(Bytes& message, uint16_t type, ByteView value) {
  append(message, bytes_of_value(rtattr{static_cast<uint16_t>(RTA_LENGTH(value.size())), type}));
  append(message, value);
  message.resize(RTA_ALIGN(message.size()));
}

Bytes link_message(const Interface& interface) {
  Bytes message = copy_of(bytes_of_value(ifinfomsg{
      .ifi_type = interface.type, .ifi_index = interface.index, .ifi_flags = interface.flags}));
  add_attribute(message, IFLA_IFNAME, interface.label());
  add_attribute(message, IFLA_MTU, bytes_of_value(interface.mtu));
  add_attribute(message, IFLA_ADDRESS, std::array<uint8_t, 6>{});
  return message;
}

Bytes address_message(const Interface& interface, const IpAddress& address) {
  const bool is_loopback = address.is_loopback();
  Bytes message = copy_of(bytes_of_value(
      ifaddrmsg{.ifa_family = static_cast<uint8_t>(address.family()),
                .ifa_prefixlen = address.is_v4() ? interface.prefix : interface.prefix_v6,
                .ifa_flags = IFA_F_PERMANENT,
                .ifa_scope = static_cast<uint8_t>(is_loopback ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE),
                .ifa_index = static_cast<uint32_t>(interface.index)}));
  const ByteView octets = ByteView(address.octets()).last(address.is_v4() ? 4 : 16);
  add_attribute(message, IFA_ADDRESS, octets);
  if (!address.is_v4()) return message;
  add_attribute(message, IFA_LOCAL, octets);
  if (!is_loopback) {
    add_attribute(message, IFA_BROADCAST, bytes_of_value(htonl(interface.broadcast())));
  }
  add_attribute(message, IFA_LABEL, interface.label());
  return message;
}

// Answers requests to list links and addresses. Nothing ever changes, so subscribers hear nothing.
class RouteSocket : public Saved<RouteSocket, LocalSocket> {
 public:
  static constexpr std::string_view kKind = "netlink socket";

  explicit RouteSocket(int type = SOCK_RAW) : Saved(AF_NETLINK, type, NETLINK_ROUTE) {}

  Result bind(Thread&, ByteView name) override {
    return family_of(name) == AF_NETLINK ? 0 : -EINVAL;
  }
  Result connect(Thread& thread, ByteView name) override { return bind(thread, name); }
  SocketName local_name() const override { return name_of(port()); }
  std::optional<SocketName> peer_name() const override { return name_of(0); }

  Result set_option(int level, int name, ByteView value) override {
    if (level != SOL_NETLINK ||
        (name != NETLINK_ADD_MEMBERSHIP && name != NETLINK_DROP_MEMBERSHIP)) {
      return LocalSocket::set_option(level, name, value);
    }
    const auto group = value_in<uint32_t>(value);
    return group == RTNLGRP_NONE || group > RTNLGRP_MAX ? -EINVAL : 0;
  }

  void fields(auto&) {}

 private:
  static SocketName name_of(uint32_t port) {
    return copy_of(bytes_of_value(sockaddr_nl{.nl_family = AF_NETLINK, .nl_pid = port}));
  }

  uint32_t port() const { return static_cast<uint32_t>(id()); }

  Result send(Thread&, Buffers& from, Envelope&) override {
    if (from.size() <= sizeof(nlmsghdr) || from.size() > kCapacity) return -EINVAL;
    if (is_full()) return -ENOBUFS;
    Bytes request;
    const size_t size = from.append_to(request);
    const auto header = value_in<nlmsghdr>(request);
    if ((header.nlmsg_flags & NLM_F_DUMP) == 0 ||
        (header.nlmsg_type != RTM_GETLINK && header.nlmsg_type != RTM_GETADDR)) {
      return unsupported(EOPNOTSUPP, "netlink request {}", header.nlmsg_type);
    }
    dump(header, request[sizeof header]);
    return static_cast<Result>(size);
  }

  void dump(const nlmsghdr& request, int family) {
    Bytes reply;
    const auto add = [&](uint16_t type, ByteView body) {
      append(reply, bytes_of_value(nlmsghdr{static_cast<uint32_t>(NLMSG_LENGTH(body.size())), type,
                                            NLM_F_MULTI, request.nlmsg_seq, port()}));
      append(reply, body);
    };
    for (const Interface& interface : interfaces()) {
      if (request.nlmsg_type == RTM_GETLINK) {
        add(RTM_NEWLINK, link_message(interface));
        continue;
      }
      for (const IpAddress& address : interface.address.all()) {
        if (family == (address.is_v4() ? AF_INET6 : AF_INET)) continue;
        add(RTM_NEWADDR, address_message(interface, address));
      }
    }
    add(NLMSG_DONE, bytes_of_value(0));
    deliver({.bytes = ByteQueue(std::move(reply)), .source = name_of(0)});
  }
};

}  // namespace

std::optional<Result> interface_ioctl(uint32_t request, Address argument) {
  switch (request) {
    case SIOCGIFCONF:
      return list_interfaces(argument);
    case SIOCGIFNAME:
    case SIOCGIFINDEX:
    case SIOCGIFFLAGS:
    case SIOCGIFMTU:
    case SIOCGIFHWADDR:
    case SIOCGIFADDR:
    case SIOCGIFNETMASK:
    case SIOCGIFBRDADDR:
    case SIOCETHTOOL:
      return describe_interface(request, argument);
    default:
      return std::nullopt;
  }
}

Ref<Socket> make_route_socket(int type) {
  return make<RouteSocket>(type);
}

}  // namespace understudy::runtime
