#include "gateway/tun.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <tuple>

#include "base/error.h"
#include "base/hash.h"
#include "gateway/routes.h"

namespace understudy::gateway {
namespace {

constexpr int kMtu = 65535;
// Room for every client of a busy group to send at once.
constexpr int kQueuedPackets = 16384;
constexpr const char* kBeacon = "us-gateway";

ifreq request_for(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

Fd create_device(const std::string& name) {
  Fd device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device) {
    const int code = errno;
    throw Error("cannot open /dev/net/tun: {}; {}", std::strerror(code),
                code == EACCES ? "run the gateway as root, or `chmod 666 /dev/net/tun`"
                               : "run `modprobe tun`, and give a container that device");
  }
  ifreq request = request_for(name);
  request.ifr_flags = static_cast<short>(IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_TUN_EXCL);
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) {
    const int code = errno;
    throw Error("cannot make the TUN device {}: {}", name,
                code == EBUSY   ? "it exists; is a gateway already running on this host?"
                : code == EPERM ? "run the gateway as root or with CAP_NET_ADMIN"
                                : std::strerror(code));
  }
  must(ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6),
       "cannot turn on offloads for {}", name);
  return device;
}

// A host's requests about one device.
class DeviceControl {
 public:
  explicit DeviceControl(std::string name) : name_(std::move(name)) {}

  void set_sizes() {
    request_.ifr_mtu = kMtu;
    ask(SIOCSIFMTU);
    // Only the host's own root may lengthen the queue. The default works, with more loss in bursts.
    request_.ifr_qlen = kQueuedPackets;
    ioctl(socket_.get(), SIOCSIFTXQLEN, &request_);
  }

  // Returns the device's index.
  int bring_up() {
    request_.ifr_flags = IFF_UP | IFF_NOARP | IFF_POINTOPOINT;
    ask(SIOCSIFFLAGS);
    ask(SIOCGIFINDEX);
    return request_.ifr_ifindex;
  }

 private:
  void ask(unsigned long operation) {
    must(ioctl(socket_.get(), operation, &request_), "cannot set up the TUN device {}", name_);
  }

  const std::string name_;
  const Fd socket_{must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot create a socket")};
  ifreq request_ = request_for(name_);
};

// A device that outlives the gateway, and that nobody reads. Returns its index.
int restore_sink() {
  const std::string name = Tun::device_name(INADDR_ANY);
  if (if_nametoindex(name.c_str()) == 0) {
    const Fd sink = create_device(name);
    // Any user may attach to one that has no owner.
    must(ioctl(sink.get(), TUNSETOWNER, 0), "cannot give the TUN device {} to root", name);
    must(ioctl(sink.get(), TUNSETPERSIST, 1), "cannot make the TUN device {} persistent", name);
  }
  return DeviceControl(name).bring_up();
}

}  // namespace

Tun::Tun(const DualAddress& virtual_address) {
  check_not_local(virtual_address);
  const std::string name = device_name(virtual_address);
  device_ = create_device(name);
  DeviceControl(name).set_sizes();
  restore_route(virtual_address);
}

void Tun::restore_route(const DualAddress& virtual_address, bool dormant) {
  const std::string name = device_name(virtual_address);
  const int index = DeviceControl(name).bring_up();
  // First, since Linux marks the IPv6 routes of a device that turns dormant as "linkdown", and some
  // hosts ignore those. A route that is added afterwards has no such mark.
  set_dormant(name, dormant);
  add_routes(virtual_address, index, restore_sink());
}

std::string Tun::device_name(const DualAddress& virtual_address) {
  const IpAddress address = virtual_address.first();
  if (address.is_v4()) return fmt::format("us-{:08x}", address.v4());
  return fmt::format("us-{:012x}", hash_of(address.octets()) >> 16);
}

bool Tun::is_device_name(const std::string& name) {
  if (name == kBeacon) return true;
  return name.starts_with("us-") && (name.size() == 11 || name.size() == 15) &&
         name.find_first_not_of("0123456789abcdef", 3) == std::string::npos;
}

void Tun::probe() {
  create_device("us-probe%d");
}

ByteView Tun::read(MutableBytes buffer) const {
  const ssize_t size = ::read(device_.get(), buffer.data(), buffer.size());
  if (size < 0 && (errno == EAGAIN || errno == EINTR || errno == EINVAL)) return {};
  must(size, "a TUN device was deleted or has failed");
  return buffer.first(std::min<size_t>(size, buffer.size()));
}

bool Tun::has_unread() const {
  pollfd wanted{device_.get(), POLLIN};
  return ::poll(&wanted, 1, 0) != 0;
}

void Tun::write(ByteView packet) const {
  std::ignore = ::write(device_.get(), packet.data(), packet.size());
}

void Beacon::show(bool dormant) {
  if (!device_ || if_nametoindex(kBeacon) == 0) device_ = create_device(kBeacon);
  DeviceControl(kBeacon).bring_up();
  set_dormant(kBeacon, dormant);
}

}  // namespace understudy::gateway
