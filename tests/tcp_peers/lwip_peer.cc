// lwIP, on an interface of our own. It is one per process, and runs its timers on its own thread.
#include <fcntl.h>

#include <mutex>

#include "tests/tcp/group.h"
#include "tests/tcp_peers/peer.h"

extern "C" {
#include <lwip/ip4.h>
#include <lwip/netif.h>
#include <lwip/sockets.h>
#include <lwip/tcpip.h>
}

namespace understudy::tcp {
namespace {

struct Interface {
  netif device{};
  std::mutex mutex;
  Bytes sent;
};

err_t output(netif* device, pbuf* packet, const ip4_addr_t*) {
  auto& interface = *static_cast<Interface*>(device->state);
  Bytes bytes(kOffloadHeaderSize + packet->tot_len);
  pbuf_copy_partial(packet, &bytes[kOffloadHeaderSize], packet->tot_len, 0);
  const std::lock_guard lock(interface.mutex);
  append_packet(interface.sent, bytes);
  return ERR_OK;
}

Interface& start_lwip() {
  static auto* const interface = new Interface;  // lwIP's thread outlives main().
  if (interface->device.state != nullptr) return *interface;
  tcpip_init(nullptr, nullptr);
  const ip4_addr_t address{htonl(kClient.address.v4())};
  const ip4_addr_t none{};
  LOCK_TCPIP_CORE();
  netif_add(
      &interface->device, &address, &none, &none, interface,
      [](netif* device) -> err_t {
        device->output = output;
        device->mtu = 1500;
        return ERR_OK;
      },
      ip4_input);
  netif_set_default(&interface->device);
  netif_set_link_up(&interface->device);
  netif_set_up(&interface->device);
  UNLOCK_TCPIP_CORE();
  return *interface;
}

class LwipPeer : public Peer {
 public:
  int connect() override {
    const int client = must(lwip_socket(AF_INET, SOCK_STREAM, 0), "lwip_socket");
    must(lwip_fcntl(client, F_SETFL, O_NONBLOCK), "lwip_fcntl");
    const sockaddr_in server = to_sockaddr({kServer.address.v4(), kServer.port});
    lwip_connect(client, reinterpret_cast<const sockaddr*>(&server), sizeof server);
    return client;
  }

  ssize_t send(int socket, ByteView bytes) override {
    return lwip_send(socket, bytes.data(), bytes.size(), 0);
  }
  ssize_t receive(int socket, MutableBytes bytes) override {
    return lwip_recv(socket, bytes.data(), bytes.size(), 0);
  }
  int shutdown(int socket) override { return lwip_shutdown(socket, SHUT_WR); }
  void close(int socket) override { lwip_close(socket); }

  void take_packets(const std::function<void(ByteView)>& visit) override {
    std::unique_lock lock(interface_.mutex);
    const Bytes batch = std::exchange(interface_.sent, {});
    lock.unlock();
    for_each_packet(batch, visit);
  }

  void give_packet(ByteView packet) override {
    Bytes bytes = copy_of(packet);
    complete_checksum(bytes);
    pbuf* buffer = pbuf_alloc(PBUF_RAW, bytes.size() - kOffloadHeaderSize, PBUF_RAM);
    pbuf_take(buffer, &bytes[kOffloadHeaderSize], buffer->tot_len);
    LOCK_TCPIP_CORE();
    ip4_input(buffer, &interface_.device);
    UNLOCK_TCPIP_CORE();
  }

 private:
  Interface& interface_ = start_lwip();
};

}  // namespace

std::unique_ptr<Peer> make_lwip_peer() {
  return std::make_unique<LwipPeer>();
}

}  // namespace understudy::tcp
