#include "runtime/net/network.h"

#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"
#include "runtime/net/client_socket.h"
#include "runtime/net/tcp_socket.h"
#include "tcp/stages.h"

namespace understudy::runtime {
namespace {

void notify_sockets(const tcp::Streams::Changes& changes) {
  using Change = tcp::Streams::Changes::Stream;
  const auto socket = [](const Change& change) { return static_cast<ClientSocket*>(change.owner); };
  tcp::in_stages<Change>(
      [&](const auto& emit) {
        for (const Change& change : changes.streams) emit([&](Change& next) { next = change; });
      },
      [&](const Change& change) { tcp::prefetch(socket(change)); },
      [&](const Change& change) { socket(change)->prefetch_interest(); },
      [&](const Change& change) {
        uint32_t events = change.output ? kWritable : 0;
        if (change.input) events |= change.input_ended ? POLLHUP : kReadable | POLLPRI;
        socket(change)->notify(events);
        if (!change.marked) return;
        if (Process* owner = find_process(socket(change)->owner()))
          send_signal(*owner, {.number = SIGURG});
      });
}

}  // namespace

void Network::apply(const SharedBytes& events) {
  // The buffers count as the server's memory, but only clients can empty them.
  streams.set_budget(host.limits.memory / 4);
  const tcp::Streams::Changes& changes = streams.apply(events);
  notify_sockets(changes);
  for (const uint16_t port : changes.ports) offer_clients(port);
  if (!carriers.empty()) LocalSocket::free_circles();
}

bool Network::begin_turn(uint64_t number) {
  const tcp::Streams::Changes* changes = streams.begin_turn(number);
  if (changes != nullptr) notify_sockets(*changes);
  return changes != nullptr;
}

// Listeners that share a port get its clients in turn. Otherwise the first to run would take all.
void Network::offer_clients(uint16_t port) {
  const auto found = published.find(port);
  if (found == published.end()) return;
  std::deque<Weak<TcpSocket>>& listeners = found->second;
  for (size_t left = listeners.size() > 1 ? streams.acceptable(port) : 0; left > 0; --left) {
    listeners.front().get()->claim_client();
    listeners.push_back(listeners.front());
    listeners.pop_front();
  }
  // Each notice wakes one of the threads that wait in turn.
  bool woke = true;
  for (size_t left = streams.acceptable(port); left > 0 && std::exchange(woke, false); --left) {
    for (const Weak<TcpSocket>& listener : listeners) woke |= listener.get()->notify(kReadable);
  }
}

bool Network::take_dns_answer(uint64_t request, ByteView answer) {
  const auto question = dns_questions.extract(request);
  if (question.empty()) return false;
  if (InetSocket* const socket = question.mapped().socket.get()) {
    socket->take_dns_reply(question.mapped().server, answer);
  }
  return true;
}

void Network::publish(uint16_t port, const TcpSocket& listener) {
  published[port].emplace_back(listener);
  streams.listen(port);
}

void Network::withdraw(uint16_t port, const TcpSocket& listener) {
  std::deque<Weak<TcpSocket>>& listeners = published[port];
  std::erase(listeners, Weak(listener));
  if (!listeners.empty()) return;
  published.erase(port);
  withdrawn_at = host.clocks.monotonic();
  streams.unlisten(port);
}

}  // namespace understudy::runtime
