// The kernel's TCP, behind a TUN device with the offloads that a gateway's has.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/ipv6.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "base/fd.h"
#include "tests/tcp/group.h"
#include "tests/tcp_peers/peer.h"

namespace understudy::tcp {
namespace {

void set_v4_addresses(const Fd& control, ifreq request) {
  for (const auto& [call, address] :
       {std::pair{SIOCSIFADDR, kClient.address}, std::pair{SIOCSIFDSTADDR, kServer.address}}) {
    const sockaddr_in value = to_sockaddr({address.v4(), 0});
    std::memcpy(&request.ifr_addr, &value, sizeof value);
    must(ioctl(control.get(), call, &request), "set the TUN device's address");
  }
}

// A new address is tentative for a moment.
void set_v6_address(const Fd& control, ifreq request) {
  request.ifr_mtu = mtu_like(1500);
  must(ioctl(control.get(), SIOCSIFMTU, &request), "set the TUN device's MTU");
  in6_ifreq own{std::bit_cast<in6_addr>(kClient.address.octets()), 32,
                static_cast<int>(if_nametoindex(request.ifr_name))};
  must(ioctl(control.get(), SIOCSIFADDR, &own), "set the TUN device's address");
  while (connect_socket(control.get(), kServer) != 0) std::this_thread::sleep_for(1ms);
}

class LinuxPeer : public Peer {
 public:
  LinuxPeer() {
    must(unshare(CLONE_NEWNET), "cannot make a network namespace; run as root");
    tun_ = Fd(must(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun"));
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    must(ioctl(tun_.get(), TUNSETIFF, &request), "TUNSETIFF");
    must(ioctl(tun_.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6), "TUNSETOFFLOAD");

    const Fd control(must(socket(kServer.address.family(), SOCK_DGRAM, 0), "socket"));
    request.ifr_qlen = 10'000;
    must(ioctl(control.get(), SIOCSIFTXQLEN, &request), "set the TUN device's queue");
    request.ifr_flags = IFF_UP;
    must(ioctl(control.get(), SIOCSIFFLAGS, &request), "bring the TUN device up");
    kOverIpv6 ? set_v6_address(control, request) : set_v4_addresses(control, request);
    set_linux_option("tcp_congestion_control", "reno");  // The one that every kernel allows.
  }

  int connect() override {
    const int client =
        must(socket(kServer.address.family(), SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
    const int result = connect_socket(client, kServer);
    INVARIANT(result < 0 && errno == EINPROGRESS);
    return client;
  }

  ssize_t send(int socket, ByteView bytes) override {
    return ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  ssize_t receive(int socket, MutableBytes bytes) override {
    return recv(socket, bytes.data(), bytes.size(), 0);
  }
  int shutdown(int socket) override { return ::shutdown(socket, SHUT_WR); }
  void close(int socket) override { ::close(socket); }

  void take_packets(const std::function<void(ByteView)>& visit) override {
    for (ssize_t size = 0; (size = read(tun_.get(), buffer_.data(), buffer_.size())) > 0;) {
      visit(ByteView(buffer_).first(size));
    }
  }

  void give_packet(ByteView packet) override {
    must(write(tun_.get(), packet.data(), packet.size()), "the kernel refused a packet");
  }

 private:
  Fd tun_;
  Bytes buffer_ = Bytes(kMaxPacketSize);
};

}  // namespace

std::unique_ptr<Peer> make_linux_peer() {
  return std::make_unique<LinuxPeer>();
}

void set_linux_option(const std::string& name, const std::string& value) {
  std::ofstream file("/proc/sys/net/ipv4/" + name);
  if (!(file << value << std::flush)) throw Error("cannot set {} to {}", name, value);
}

uint64_t linux_counter(const std::string& name) {
  std::ifstream file("/proc/thread-self/net/netstat");
  std::string names;
  std::string values;
  std::getline(file, names);
  std::getline(file, values);
  std::istringstream name_words(names);
  std::istringstream value_words(values);
  for (std::string word, value; name_words >> word && value_words >> value;) {
    if (word == name) return std::stoull(value);
  }
  throw Error("the kernel has no counter {}", name);
}

}  // namespace understudy::tcp
