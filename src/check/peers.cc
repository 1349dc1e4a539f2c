#include "check/peers.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/packet_batch.h"

namespace understudy::check {
namespace {

// An errno or zero, unless it is still connecting.
std::optional<int> outcome_of_connecting(int socket) {
  pollfd watch{socket, POLLOUT, 0};
  if (poll(&watch, 1, 0) != 1) return {};
  int error = 0;
  socklen_t size = sizeof error;
  must(getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size), "cannot read a socket's error");
  return error;
}

}  // namespace

void Peers::advance() {
  for_each_packet(wire_.take_outbound(), [this](ByteView bytes) {
    const tcp::Packet packet = tcp::parse_packet(bytes);
    if (const auto* segment = std::get_if<tcp::Segment>(&packet)) take(*segment);
    if (const auto* datagram = std::get_if<tcp::Datagram>(&packet)) take(*datagram);
  });
}

// Empty if this host has no way there.
Fd Peers::connect_to(IpEndpoint peer, int type) {
  if (stand_ins_.contains(peer)) peer = stand_ins_.at(peer);
  tried_.insert(peer);
  Fd made(must(socket(peer.address.family(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
               "cannot create a socket"));
  const int on = 1;
  if (type == SOCK_STREAM) setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  const int result = connect_socket(made.get(), peer);
  return result == 0 || errno == EINPROGRESS ? std::move(made) : Fd();
}

void Peers::refuse(Ends ends, std::optional<uint32_t> sequence, int error) {
  using enum tcp::Unreachable::What;
  const auto what = error == ECONNREFUSED ? kPort : error == ENETUNREACH ? kNetwork : kHost;
  tcp::append_unreachable(wire_.inbound(), {ends.first, ends.second, sequence, what});
}

void Peers::take(const tcp::Segment& segment) {
  const Ends ends{segment.source, segment.destination};
  const auto known = connections_.find(ends);
  if (!segment.opens()) {
    if (known == connections_.end() || !known->second.caller) return;
    known->second.caller->receive(segment);
    return move_bytes(ends);
  }
  if (known != connections_.end() && known->second.syn.sequence == segment.sequence) return;
  connections_.erase(ends);
  Fd socket = connect_to(segment.destination, SOCK_STREAM);
  if (!socket) return refuse(ends, segment.sequence, ENETUNREACH);
  connections_[ends].syn = segment;
  connections_[ends].relay.emplace(loop_, std::move(socket), [this, ends] { move_bytes(ends); });
}

void Peers::move_bytes(Ends ends) {
  auto& [syn, relay, caller] = connections_.at(ends);
  if (!caller) {
    const std::optional<int> error = outcome_of_connecting(relay->socket());
    if (!error) return;
    if (*error != 0 && *error != ECONNRESET) {
      refuse(ends, syn.sequence, *error);
      connections_.erase(ends);
      return;
    }
    caller.emplace(syn).resetting = *error != 0;
  }
  relay->write_from(*caller);
  relay->read_for(*caller);
  caller->resetting |= relay->was_reset();
  if (!caller->was_reset()) relay->pass_end(*caller);
  caller->transmit(wire_.inbound());
  if (!caller->is_done() || !caller->input.empty()) return;
  const linger abrupt{caller->was_reset() ? 1 : 0, 0};
  setsockopt(relay->socket(), SOL_SOCKET, SO_LINGER, &abrupt, sizeof abrupt);
  connections_.erase(ends);
}

void Peers::take(const tcp::Datagram& datagram) {
  const Ends ends{datagram.source, datagram.destination};
  if (!exchanges_.contains(ends)) {
    Fd socket = connect_to(datagram.destination, SOCK_DGRAM);
    if (!socket) return refuse(ends, {}, ENETUNREACH);
    exchanges_.try_emplace(ends, loop_, std::move(socket), [this, ends] { read_datagrams(ends); });
  }
  const ByteView bytes = datagram.payload;
  if (send(exchanges_.at(ends).socket(), bytes.data(), bytes.size(), 0) < 0 && errno != EAGAIN) {
    refuse(ends, {}, errno);
  }
}

void Peers::read_datagrams(Ends ends) {
  std::array<uint8_t, 64 * kKiB> buffer;
  for (;;) {
    const ssize_t count = read(exchanges_.at(ends).socket(), buffer.data(), buffer.size());
    if (count >= 0) {
      tcp::append_datagram(wire_.inbound(),
                           {ends.second, ends.first, ByteView(buffer).first(count)}, 0);
    } else if (errno == EAGAIN) {
      return;
    } else {
      refuse(ends, {}, errno);
    }
  }
}

}  // namespace understudy::check
