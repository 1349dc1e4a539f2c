#include "runtime/net/network.h"

#include "base/hash.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/net/client_socket.h"
#include "runtime/net/tcp_socket.h"
#include "runtime/net/udp_socket.h"
#include "tcp/keyed_hash.h"
#include "tcp/stages.h"

namespace understudy::runtime {
namespace {

void notify_sockets(const tcp::Streams::Changes& changes) {
  using Change = tcp::Streams::Changes::Stream;
  const auto socket = [](const Change& change) { return static_cast<Socket*>(change.owner); };
  tcp::in_stages<Change>(
      [&](const auto& emit) {
        for (const Change& change : changes.streams) emit([&](Change& next) { next = change; });
      },
      [&](const Change& change) { tcp::prefetch_bytes(socket(change), sizeof(ClientSocket)); },
      [&](const Change& change) { socket(change)->prefetch_interest(); },
      [&](const Change& change) { socket(change)->prefetch_reader(); },
      [&](const Change& change) {
        uint32_t events = change.output ? kWritable : 0;
        if (change.input) events |= change.input_ended ? POLLHUP : kReadable | POLLPRI;
        socket(change)->notify(events);
        if (change.marked) socket(change)->signal_owner(SIGURG);
      });
}

using Listeners = std::deque<Weak<TcpSocket>>;

Listeners::iterator end_of_rank(Listeners& listeners, const TcpSocket& listener) {
  return std::ranges::partition_point(listeners, [&](const Weak<TcpSocket>& each) {
    return each.get()->rank() >= listener.rank();
  });
}

}  // namespace

void Network::apply(const SharedBytes& events) {
  // The buffers count as the server's memory, but only clients can empty them.
  streams.set_memory_limit(host.limits.memory);
  const tcp::Streams::Changes& changes = streams.apply(events);
  notify_sockets(changes);
  for (const tcp::Port port : changes.ports) offer_clients(port);
  for (const auto& dial : changes.dials) dialling.extract(dial.flow).mapped().get()->end_dial(dial);
  for (const auto& datagram : changes.datagrams) UdpSocket::take_from_outside(datagram);
  if (changes.crowded_at) {
    notice(
        "new clients had to wait: the server has reached the limit of {} connections, which the "
        "machines' memory sets",
        *changes.crowded_at);
  }
  if (may_have_circles) LocalSocket::free_circles();
}

bool Network::begin_turn(uint64_t number) {
  const tcp::Streams::Changes* changes = streams.begin_turn(number);
  if (changes == nullptr) return false;
  notify_sockets(*changes);
  for (const tcp::Port port : changes->ports) offer_clients(port);
  return true;
}

void Network::show_overdue(Duration now) {
  for (const tcp::Streams::Changes::Stream& change : streams.show_overdue(now).streams) {
    static_cast<Socket*>(change.owner)->mention_input();
  }
}

// Listeners that share a port get its clients in turn. Otherwise the first to run would take all.
void Network::offer_clients(tcp::Port port) {
  const auto found = published.find(port);
  if (found == published.end()) return;
  Listeners& listeners = found->second;
  const auto first = listeners.begin();
  const auto end = end_of_rank(listeners, *first->get());
  for (size_t left = end - first > 1 ? streams.acceptable(port) : 0; left > 0; --left) {
    first->get()->claim_client();
    std::rotate(first, first + 1, end);
  }
  // Each notice wakes one of the threads that wait in turn.
  bool woke = true;
  for (size_t left = streams.acceptable(port); left > 0 && std::exchange(woke, false); --left) {
    for (auto each = first; each != end; ++each) woke |= each->get()->notify(kReadable);
  }
}

bool Network::has_client_for(tcp::Port port, const TcpSocket& listener) const {
  return streams.acceptable(port) > 0 &&
         listener.rank() == published.at(port).front().get()->rank();
}

// RFC 6528, so that a peer in TIME-WAIT takes the next connection on the same ports for a new one.
void Network::dial(const tcp::Flow& flow, const TcpSocket& socket, uint32_t user_timeout_ms) {
  if (dial_secret == 0) dial_secret = host.random.next();
  const uint64_t start = tcp::keyed_hash(dial_secret, 0, hash_of(encode(flow)), 0);
  streams.dial(flow, start + host.clocks.monotonic() / 64ns, user_timeout_ms);
  dialling.emplace(flow, socket);
}

void Network::hang_up(const tcp::Flow& flow) {
  if (dialling.erase(flow) > 0) streams.hang_up(flow);
}

bool Network::take_dns_answer(uint64_t request, ByteView answer) {
  const auto question = dns_questions.extract(request);
  if (question.empty()) return false;
  if (InetSocket* const socket = question.mapped().socket.get()) {
    socket->take_dns_reply(question.mapped().server, answer);
  }
  return true;
}

void Network::publish(tcp::Port port, const TcpSocket& listener) {
  Listeners& listeners = published[port];
  listeners.emplace(end_of_rank(listeners, listener), listener);
  streams.listen(port);
}

void Network::rank_listeners(tcp::Port port) {
  std::ranges::stable_sort(published.at(port), std::greater(),
                           [](const Weak<TcpSocket>& each) { return each.get()->rank(); });
  offer_clients(port);
}

void Network::withdraw(tcp::Port port, const TcpSocket& listener) {
  Listeners& listeners = published[port];
  std::erase(listeners, Weak(listener));
  if (!listeners.empty()) {
    if (listeners.front().get()->rank() < listener.rank()) offer_clients(port);
    return;
  }
  published.erase(port);
  withdrawn_at = host.clocks.monotonic();
  streams.unlisten(port);
}

}  // namespace understudy::runtime
