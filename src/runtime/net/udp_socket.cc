#include "runtime/net/udp_socket.h"

#include "runtime/host/host.h"
#include "runtime/net/network.h"

namespace understudy::runtime {

UdpSocket::~UdpSocket() {
  if (local_.port != 0 && holders_of(SOCK_DGRAM, local_.port, 1).empty()) {
    for (const IpAddress& own : host.server.virtual_address.all()) {
      network.streams.forget_peers({own, local_.port});
    }
  }
}

Result UdpSocket::bind(Thread& thread, ByteView name) {
  checked(InetSocket::bind(thread, name));
  if (InetAddress::parse(family(), name).port != 0 && !local_.is_loopback()) {
    notice("not supported: clients cannot reach UDP port {}; only TCP is served", local_.port);
  }
  return 0;
}

InetAddress UdpSocket::destination_in(ByteView name) const {
  const int given = family_of(name) == AF_INET ? AF_INET : family();
  return InetAddress::parse(given, name).as_destination();
}

Result UdpSocket::match_families(const InetAddress& source, const InetAddress& destination) const {
  if (source.is_v4() == destination.is_v4()) return 0;
  if (source.is_v4()) return -EAFNOSUPPORT;
  return source.is_any() && options_.number(SOL_IPV6, IPV6_V6ONLY) == 0 ? 0 : -ENETUNREACH;
}

// Connecting sends nothing. Resolvers do it to learn which source address a destination would get.
Result UdpSocket::connect(Thread&, ByteView name) {
  state_ = State::kIdle;
  local_.address = bound_to_;
  if (family_of(name) == AF_UNSPEC) return 0;
  const InetAddress destination = destination_in(name);
  if (!destination.has_route() && !destination.is_local() && !is_name_server(destination)) {
    return -ENETUNREACH;
  }
  checked(match_families(local_, destination));
  checked(address_to(destination));
  state_ = State::kConnected;
  return 0;
}

Result UdpSocket::send(Thread&, Buffers& from, Envelope& envelope) {
  constexpr size_t kLargestDatagram = 65507;
  constexpr size_t kLargestOutboundV6 = 65487;
  if (envelope.name.empty() && state_ != State::kConnected) return -EDESTADDRREQ;
  const InetAddress destination = envelope.name.empty() ? remote_ : destination_in(envelope.name);
  if (from.size() > kLargestDatagram) return -EMSGSIZE;
  if (const int error = take_error(); error != 0) return -error;
  if (output_ended_) return -EPIPE;
  checked(ensure_port());

  InetAddress source = local_;
  if (destination.is_v4() && !source.is_v4()) source.address = bound_to_;
  checked(match_families(source, destination));
  if (source.is_any()) source.address = destination.source_for_destination();
  Bytes datagram;
  const size_t size = from.append_to(datagram);
  if (UdpSocket* const receiver = find_receiver(source, destination)) {
    receiver->arrive(source, std::move(datagram));
  } else if (is_outbound(destination)) {
    if (source.is_loopback()) return -EINVAL;
    if (!destination.is_v4() && size > kLargestOutboundV6) return -EMSGSIZE;
    send_outside({source, destination}, std::move(datagram));
  } else if (is_name_server(destination)) {
    const Result asked = ask_name_server(destination, std::move(datagram));
    if (asked != -ENOBUFS) checked(asked);
  } else {
    return refuse(ENETUNREACH, "sending UDP", destination);
  }
  return static_cast<Result>(size);
}

void UdpSocket::send_outside(const tcp::Flow& flow, Bytes datagram) {
  const auto [is_taken, forgotten] = network.streams.send_datagram(flow, std::move(datagram));
  // As on Linux, one that finds the way out full is lost without an error.
  if (!is_taken) return notice("the server sends UDP faster than it can leave: some is lost");
  written_to_.insert(flow.peer);
  if (!forgotten) return;
  for (InetSocket* const holder : holders_of(SOCK_DGRAM, forgotten->local.port)) {
    static_cast<UdpSocket*>(holder)->written_to_.erase(forgotten->peer);
  }
}

// The socket that wrote to an outsider may have closed, and left the port to another.
UdpSocket* UdpSocket::find_receiver(const InetAddress& source, const InetAddress& destination) {
  UdpSocket* heir = nullptr;
  for (InetSocket* const holder : candidates_for(SOCK_DGRAM, destination)) {
    auto* const socket = static_cast<UdpSocket*>(holder);
    if (socket->state_ == State::kConnected) {
      if (socket->remote_ == source) return socket;
    } else if (source.is_local() || socket->written_to_.contains(source)) {
      return socket;
    } else if (heir == nullptr) {
      heir = socket;
    }
  }
  return heir;
}

// As on Linux, only a connected socket hears of an error, and only of a closed port.
void UdpSocket::take_from_outside(const tcp::Streams::Changes::Datagram& datagram) {
  UdpSocket* const socket = find_receiver(datagram.flow.peer, datagram.flow.local);
  if (socket == nullptr) return;
  if (datagram.error == 0) {
    socket->arrive(datagram.flow.peer, copy_of(datagram.bytes));
  } else if (datagram.error == ECONNREFUSED && socket->state_ == State::kConnected) {
    socket->raise_error(datagram.error);
  }
}

void UdpSocket::arrive(const InetAddress& source, Bytes datagram) {
  if (is_full()) return;
  deliver({.bytes = ByteQueue(std::move(datagram)), .source = source.name(family())});
}

void UdpSocket::take_dns_reply(const InetAddress& server, ByteView reply) {
  if (reply.size() > sizeof(DnsSilence)) {
    arrive(server, copy_of(reply));
  } else if (reply.empty() && state_ == State::kConnected) {
    raise_error(ECONNREFUSED);
  }
}

}  // namespace understudy::runtime
