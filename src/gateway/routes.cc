#include "gateway/routes.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <array>
#include <memory>

#include "base/error.h"
#include "base/files.h"

namespace understudy::gateway {
namespace {

constexpr uint32_t kDeviceMetric = 1;
constexpr uint32_t kBlackholeMetric = 2;

// One request about the route to one address.
class RouteRequest {
 public:
  RouteRequest(uint16_t type, uint16_t flags, Ipv4 address)
      : header_(mnl_nlmsg_put_header(buffer_.data())),
        route_(static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(header_, sizeof(rtmsg)))) {
    header_->nlmsg_type = type;
    header_->nlmsg_flags = NLM_F_REQUEST | flags;
    route_->rtm_family = AF_INET;
    route_->rtm_dst_len = 32;
    put(RTA_DST, htonl(address));
  }

  // After a successful send() of a query, this is the answer.
  rtmsg& route() { return *route_; }
  void put(uint16_t attribute, uint32_t value) { mnl_attr_put_u32(header_, attribute, value); }

  // Returns the kernel's verdict: zero or an errno.
  int send() {
    const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket(
        mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
    must(socket ? mnl_socket_sendto(socket.get(), header_, header_->nlmsg_len) : -1,
         "cannot ask the kernel about routes");
    const ssize_t size = must(mnl_socket_recvfrom(socket.get(), buffer_.data(), buffer_.size()),
                              "cannot hear the kernel about routes");
    return mnl_cb_run(buffer_.data(), size, 0, 0, nullptr, nullptr) == MNL_CB_ERROR ? errno : 0;
  }

 private:
  alignas(nlmsghdr) std::array<char, 8192> buffer_{};
  nlmsghdr* header_;
  rtmsg* route_;
};

void add_route(Ipv4 address, uint8_t type, uint32_t metric, int device_index) {
  RouteRequest request(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE, address);
  request.route().rtm_table = RT_TABLE_MAIN;
  request.route().rtm_protocol = RTPROT_STATIC;
  request.route().rtm_type = type;
  request.put(RTA_PRIORITY, metric);
  if (device_index != 0) {
    request.route().rtm_scope = RT_SCOPE_LINK;
    request.put(RTA_OIF, device_index);
  }
  if (const int code = request.send(); code != 0) {
    throw SystemError(code, "cannot add a route for " + format_address(address));
  }
}

}  // namespace

bool is_local(Ipv4 address) {
  RouteRequest request(RTM_GETROUTE, 0, address);
  return request.send() == 0 && request.route().rtm_type == RTN_LOCAL;
}

void check_not_local(Ipv4 virtual_address) {
  if (!is_local(virtual_address)) return;
  throw Error(
      "the virtual address {} is one of this host's own, so the kernel would reset every "
      "connection: remove it with `ip address del`, or choose another",
      format_address(virtual_address));
}

void add_routes(Ipv4 virtual_address, int device_index) {
  add_route(virtual_address, RTN_BLACKHOLE, kBlackholeMetric, 0);
  add_route(virtual_address, RTN_UNICAST, kDeviceMetric, device_index);
}

bool forwards_packets() {
  return text_of(read_file("/proc/sys/net/ipv4/ip_forward")).starts_with('1');
}

}  // namespace understudy::gateway
