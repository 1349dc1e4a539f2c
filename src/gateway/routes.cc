#include "gateway/routes.h"

#include <libmnl/libmnl.h>
#include <net/if.h>
// After that, or the two clash.
#include <linux/if.h>
#include <linux/ip.h>
#include <linux/rtnetlink.h>

#include <array>
#include <functional>
#include <memory>

#include "base/error.h"

namespace understudy::gateway {
namespace {

constexpr uint32_t kDeviceMetric = 1;
constexpr uint32_t kSinkMetric = 2;
constexpr uint32_t kBlackholeMetric = 3;
// Marks the routes that outlive a gateway. No routing daemon has this number.
constexpr uint8_t kFallbackProtocol = 117;

using Visitor = std::function<void(const nlmsghdr&)>;

// One request to the kernel, whose fixed part is a `Subject`.
template <class Subject>
class Request {
 public:
  Request(uint16_t type, uint16_t flags)
      : header_(mnl_nlmsg_put_header(buffer_.data())),
        subject_(static_cast<Subject*>(mnl_nlmsg_put_extra_header(header_, sizeof(Subject)))) {
    header_->nlmsg_type = type;
    header_->nlmsg_flags = NLM_F_REQUEST | flags;
  }

  // After a successful send() of a query for one thing, this is the answer.
  Subject& subject() { return *subject_; }
  void put(uint16_t attribute, uint32_t value) { mnl_attr_put_u32(header_, attribute, value); }
  void put_byte(uint16_t attribute, uint8_t value) { mnl_attr_put_u8(header_, attribute, value); }
  void put_bytes(uint16_t attribute, ByteView bytes) {
    mnl_attr_put(header_, attribute, bytes.size(), bytes.data());
  }
  void put_text(uint16_t attribute, const std::string& text) {
    mnl_attr_put_strz(header_, attribute, text.c_str());
  }
  void nest(uint16_t attribute, const auto& fill) {
    nlattr* start = mnl_attr_nest_start(header_, attribute);
    fill();
    mnl_attr_nest_end(header_, start);
  }

  // Returns the kernel's verdict: zero or an errno. Each item of a dump goes to `visit`.
  int send(Visitor visit = nullptr) {
    const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket(
        mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
    must(socket ? mnl_socket_sendto(socket.get(), header_, header_->nlmsg_len) : -1,
         "cannot ask the kernel about routes");
    const auto take = [](const nlmsghdr* item, void* visitor) {
      const Visitor& take_item = *static_cast<Visitor*>(visitor);
      if (take_item) take_item(*item);
      return take_item ? MNL_CB_OK : MNL_CB_STOP;
    };
    for (;;) {
      const ssize_t size = must(mnl_socket_recvfrom(socket.get(), buffer_.data(), buffer_.size()),
                                "cannot hear the kernel about routes");
      const int verdict = mnl_cb_run(buffer_.data(), size, 0, 0, take, &visit);
      if (verdict != MNL_CB_OK) return verdict == MNL_CB_ERROR ? errno : 0;
    }
  }

 private:
  alignas(nlmsghdr) std::array<char, 8192> buffer_{};
  nlmsghdr* header_;
  Subject* subject_;
};

// About the route to one address.
struct RouteRequest : Request<rtmsg> {
  RouteRequest(uint16_t type, uint16_t flags, const IpAddress& address) : Request(type, flags) {
    subject().rtm_family = address.family();
    subject().rtm_dst_len = address.is_v4() ? 32 : 128;
    put_bytes(RTA_DST, ByteView(address.octets()).last(subject().rtm_dst_len / 8));
  }
};

IpAddress destination_of(const nlmsghdr& route) {
  const auto read = [](const nlattr* attribute, void* into) {
    if (mnl_attr_get_type(attribute) != RTA_DST) return MNL_CB_OK;
    IpAddress::Octets octets = IpAddress(Ipv4{}).octets();
    const size_t size = std::min<size_t>(mnl_attr_get_payload_len(attribute), octets.size());
    std::memcpy(octets.end() - size, mnl_attr_get_payload(attribute), size);
    *static_cast<IpAddress*>(into) = IpAddress(octets);
    return MNL_CB_STOP;
  };
  IpAddress destination;
  mnl_attr_parse(&route, sizeof(rtmsg), read, &destination);
  return destination;
}

void add_route(const IpAddress& address, uint8_t type, uint32_t metric, int device_index) {
  RouteRequest request(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE, address);
  request.subject().rtm_table = RT_TABLE_MAIN;
  request.subject().rtm_protocol = metric == kDeviceMetric ? RTPROT_STATIC : kFallbackProtocol;
  request.subject().rtm_type = type;
  request.put(RTA_PRIORITY, metric);
  if (device_index != 0) {
    request.subject().rtm_scope = RT_SCOPE_LINK;
    request.put(RTA_OIF, device_index);
  }
  if (const int code = request.send(); code != 0) {
    if (!address.is_v4() && (code == EACCES || code == EOPNOTSUPP)) {
      throw Error(
          "cannot add a route for {}, since IPv6 is off: run `sysctl "
          "net.ipv6.conf.all.disable_ipv6=0`",
          address.text());
    }
    throw SystemError(code, "cannot add a route for " + address.text());
  }
}

}  // namespace

bool is_local(const IpAddress& address) {
  RouteRequest request(RTM_GETROUTE, 0, address);
  return request.send() == 0 && request.subject().rtm_type == RTN_LOCAL;
}

std::string interface_towards(const IpAddress& address) {
  std::array<char, IF_NAMESIZE> name{};
  const auto read = [](const nlattr* attribute, void* into) {
    if (mnl_attr_get_type(attribute) == RTA_OIF)
      if_indextoname(mnl_attr_get_u32(attribute), static_cast<char*>(into));
    return MNL_CB_OK;
  };
  RouteRequest(RTM_GETROUTE, NLM_F_ACK, address).send([&](const nlmsghdr& route) {
    mnl_attr_parse(&route, sizeof(rtmsg), read, name.data());
  });
  return name.data();
}

void check_not_local(const DualAddress& virtual_address) {
  for (const IpAddress& address : virtual_address.all()) {
    if (!is_local(address)) continue;
    throw Error(
        "the virtual address {} is one of this host's own, so the kernel would reset every "
        "connection: remove it with `ip address del`, or choose another",
        address.text());
  }
}

void add_routes(const DualAddress& virtual_address, int device_index, int sink_index) {
  for (const IpAddress& address : virtual_address.all()) {
    add_route(address, RTN_UNICAST, kSinkMetric, sink_index);
    // For hosts that ignore routes into a device without a carrier.
    add_route(address, RTN_BLACKHOLE, kBlackholeMetric, 0);
    add_route(address, RTN_UNICAST, kDeviceMetric, device_index);
  }
}

void remove_routes_except(const std::vector<DualAddress>& kept) {
  Request<rtmsg> listing(RTM_GETROUTE, NLM_F_DUMP);
  std::vector<IpAddress> stale;
  const int verdict = listing.send([&](const nlmsghdr& item) {
    const auto& route = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&item));
    if (route.rtm_protocol != kFallbackProtocol) return;
    const IpAddress address = destination_of(item);
    const auto has_it = [&](const DualAddress& each) { return each.contains(address); };
    if (std::ranges::none_of(kept, has_it)) stale.push_back(address);
  });
  if (verdict != 0) throw SystemError(verdict, "cannot list this host's routes");
  for (const IpAddress& address : stale) {
    RouteRequest request(RTM_DELROUTE, NLM_F_ACK, address);
    request.subject().rtm_table = RT_TABLE_MAIN;
    request.subject().rtm_protocol = kFallbackProtocol;
    request.subject().rtm_scope = RT_SCOPE_NOWHERE;
    if (const int code = request.send(); code != 0 && code != ESRCH) {
      throw SystemError(code, "cannot remove the route for " + address.text());
    }
  }
}

void set_dormant(const std::string& device, bool dormant) {
  Request<ifinfomsg> request(RTM_SETLINK, NLM_F_ACK);
  request.put_text(IFLA_IFNAME, device);
  request.put_byte(IFLA_OPERSTATE, dormant ? IF_OPER_DORMANT : IF_OPER_UP);
  if (const int code = request.send(); code != 0) {
    throw SystemError(code, "cannot set the state of the TUN device " + device);
  }
}

void turn_on_forwarding(const std::string& device) {
  Request<ifinfomsg> request(RTM_SETLINK, NLM_F_ACK);
  request.put_text(IFLA_IFNAME, device);
  request.nest(IFLA_AF_SPEC, [&] {
    request.nest(AF_INET, [&] {
      request.nest(IFLA_INET_CONF, [&] { request.put(IPV4_DEVCONF_FORWARDING, 1); });
    });
  });
  if (const int code = request.send(); code != 0) {
    throw SystemError(code, "cannot turn on forwarding for the TUN device " + device);
  }
}

}  // namespace understudy::gateway
