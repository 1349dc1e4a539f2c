// Calls that make, name, connect and configure sockets.
#include <linux/netlink.h>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/io/transfer.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/net/arguments.h"
#include "runtime/net/client_socket.h"
#include "runtime/net/interfaces.h"
#include "runtime/net/network.h"
#include "runtime/net/tcp_socket.h"
#include "runtime/net/udp_socket.h"
#include "runtime/net/unix_socket.h"

namespace understudy::runtime {
namespace {

constexpr int kDescriptorFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;

Ref<UnixSocket> make_unix_socket(int type, int protocol) {
  if (protocol != 0 && protocol != PF_UNIX) fail(EPROTONOSUPPORT);
  if (type != SOCK_STREAM && type != SOCK_DGRAM && type != SOCK_SEQPACKET) fail(ESOCKTNOSUPPORT);
  return make<UnixSocket>(type);
}

// Null if there is no such kind here.
Ref<Socket> make_socket(int family, int type, int protocol) {
  if (type < 0 || type > SOCK_PACKET) fail(EINVAL);
  if (family == AF_UNIX) return make_unix_socket(type, protocol);
  if (family == AF_NETLINK && protocol == NETLINK_ROUTE &&
      (type == SOCK_RAW || type == SOCK_DGRAM)) {
    return make_route_socket(type);
  }
  if (family != AF_INET && family != AF_INET6) return nullptr;
  if (type == SOCK_STREAM && (protocol == 0 || protocol == IPPROTO_TCP)) {
    return make<TcpSocket>(family);
  }
  if (type == SOCK_DGRAM && (protocol == 0 || protocol == IPPROTO_UDP)) {
    return make<UdpSocket>(family);
  }
  return nullptr;
}

void hand_to(const Thread& thread, Socket& socket, int flags) {
  socket.set_flags(O_RDWR | (flags & SOCK_NONBLOCK));
  *socket.stream_ownership() = {0777, thread.credentials.uid.file, thread.credentials.gid.file};
}

Result install_socket(Thread& thread, const Ref<Socket>& socket, int flags) {
  hand_to(thread, *socket, flags);
  return install_file(thread, socket, (flags & SOCK_CLOEXEC) != 0);
}

bool may_set(const Credentials& who, int socket_option, ByteView value) {
  constexpr uint32_t kHighestPlainPriority = 6;
  if (who.can(CAP_NET_ADMIN)) return true;
  if (socket_option == SO_PRIORITY)
    return who.can(CAP_NET_RAW) || value_in<uint32_t>(value) <= kHighestPlainPriority;
  return socket_option != SO_RCVBUFFORCE && socket_option != SO_SNDBUFFORCE;
}

Result wait_if_blocking(Thread& thread, Socket& socket, Direction direction, Result result) {
  const bool waits = result == -EAGAIN && is_blocking(thread, socket);
  return waits ? wait_for(thread, socket, direction) : result;
}

void note_service(Process& process, uint16_t port) {
  Service& service = kernel.services[process.daemon];
  const auto is_its_own = [&](const auto& open) {
    return service.ports.contains(open.first.number);
  };
  // What has served so far may have been a passing step of the start.
  if (std::ranges::none_of(network.published, is_its_own)) service = {};
  if (service.came_before(process)) return;
  service.ports.insert(port);
  kernel.has_new_listener = true;
  service.is_unwrapped |= process.parent == kInitPid;
  descend(process, [](Process& each) { return !std::exchange(each.has_served, true); });
}

}  // namespace

Result sys_socket(Thread& thread, int family, int type, int protocol) {
  const Ref<Socket> socket = make_socket(family, type & ~kDescriptorFlags, protocol);
  if (socket) return install_socket(thread, socket, type);
  const bool is_known = family == AF_INET || family == AF_INET6 || family == AF_NETLINK;
  // Programs ask for these just in case, and then do without.
  if (is_known && (protocol == IPPROTO_MPTCP || protocol == NETLINK_AUDIT)) return -EPROTONOSUPPORT;
  return unsupported(is_known ? EPROTONOSUPPORT : EAFNOSUPPORT,
                     "sockets of family {}, type {} and protocol {}", family,
                     type & ~kDescriptorFlags, protocol);
}

Result sys_socketpair(Thread& thread, int family, int type, int protocol, Address descriptors) {
  if (family != AF_UNIX) return -EOPNOTSUPP;
  const Ref<UnixSocket> first = make_unix_socket(type & ~kDescriptorFlags, protocol);
  const Ref<UnixSocket> second = make<UnixSocket>(first->type());
  hand_to(thread, *first, type);
  hand_to(thread, *second, type);
  UnixSocket::pair(thread, *first, *second);
  return install_pair(thread, first, second, (type & SOCK_CLOEXEC) != 0, descriptors);
}

Result sys_bind(Thread& thread, int fd, Address address, int size) {
  Socket& socket = socket_for_call(thread, fd);
  return socket.bind(thread, name_at(address, size));
}

Result sys_listen(Thread& thread, int fd, uint32_t backlog) {
  Process& process = *thread.process;
  process.has_listened = true;
  Socket& socket = socket_for_call(thread, fd);
  const Result result = socket.listen(thread, backlog);
  const auto* listener = dynamic_cast<const TcpSocket*>(&socket);
  if (listener && listener->is_published() && process.job == kServer)
    note_service(process, listener->port());
  return result;
}

Result sys_accept(Thread& thread, int fd, Address address, Address size) {
  return sys_accept4(thread, fd, address, size, 0);
}

Result sys_accept4(Thread& thread, int fd, Address address, Address size, int flags) {
  Socket& listener = socket_for_call(thread, fd);
  if ((flags & ~kDescriptorFlags) != 0) return -EINVAL;
  if (!has_free_descriptor(thread)) return -EMFILE;
  Ref<Socket> accepted;
  const Result result = listener.accept(accepted);
  if (result < 0) return wait_if_blocking(thread, listener, Direction::kIn, result);
  if (auto* const client = dynamic_cast<ClientSocket*>(accepted.get())) {
    client->set_number(++kernel.last_client);
    thread.process->has_accepted = true;
    network.accepted_at = host.clocks.monotonic();
    std::optional<Duration>& first = kernel.services[thread.process->daemon].first_client;
    if (!first && thread.process->job == kServer) first = network.accepted_at;
  }
  if (address != 0) write_name(address, size, accepted->peer_name().value_or(SocketName()));
  return install_socket(thread, accepted, flags);
}

Result sys_connect(Thread& thread, int fd, Address address, int size) {
  Socket& socket = socket_for_call(thread, fd);
  const Result result = socket.connect(thread, name_at(address, size));
  if (result != -EINPROGRESS && result != -EALREADY) {
    return wait_if_blocking(thread, socket, Direction::kOut, result);
  }
  uint64_t& dials_begun = thread.call.messages;
  if (result == -EINPROGRESS) ++dials_begun;
  const Result waited = wait_if_blocking(thread, socket, Direction::kOut, -EAGAIN);
  if (waited != -EAGAIN) return waited;
  return dials_begun > 0 ? -EINPROGRESS : -EALREADY;
}

Result sys_shutdown(Thread& thread, int fd, int how) {
  Socket& socket = socket_for_call(thread, fd);
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  return socket.shutdown(how != SHUT_WR, how != SHUT_RD);
}

Result sys_getsockname(Thread& thread, int fd, Address address, Address size) {
  write_name(address, size, socket_for_call(thread, fd).local_name());
  return 0;
}

Result sys_getpeername(Thread& thread, int fd, Address address, Address size) {
  const Socket& socket = socket_for_call(thread, fd);
  const std::optional<SocketName> name = socket.peer_name();
  if (!name || socket.is_closed_tcp()) return -ENOTCONN;
  write_name(address, size, *name);
  return 0;
}

Result sys_setsockopt(Thread& thread, int fd, int level, int name, Address value, int size) {
  Socket& socket = socket_for_call(thread, fd);
  if (size < 0) return -EINVAL;
  const ByteView bytes = guest::readable(value, size);
  if (level == SOL_SOCKET && !may_set(thread.credentials, name, bytes)) return -EPERM;
  return socket.set_option(level, name, bytes);
}

Result sys_getsockopt(Thread& thread, int fd, int level, int name, Address value, Address size) {
  const Bytes option = socket_for_call(thread, fd).get_option(level, name);
  guest::write(size, static_cast<int32_t>(write_limited(value, size, option)));
  return 0;
}

}  // namespace understudy::runtime
