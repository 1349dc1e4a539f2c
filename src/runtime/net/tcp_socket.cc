#include "runtime/net/tcp_socket.h"

#include "runtime/host/host.h"
#include "runtime/net/client_socket.h"
#include "runtime/net/network.h"

namespace understudy::runtime {

// A short backlog would only make a caller inside the server try again later.
Result TcpSocket::listen(Thread&, uint32_t) {
  if (state_ != State::kIdle) return state_ == State::kListening ? 0 : -EINVAL;
  if (ensure_port() < 0 || conflicts()) return -EADDRINUSE;
  start_listening(UINT32_MAX);
  is_published_ = covers({host.server.virtual_address, 0});
  if (is_published_) network.publish(local_.port, *this);
  return 0;
}

void TcpSocket::withdraw() {
  if (std::exchange(is_published_, false)) network.withdraw(local_.port, *this);
}

Result TcpSocket::accept(Ref<Socket>& accepted) {
  const Result result = LocalSocket::accept(accepted);
  if (result != -EAGAIN || !is_published_) return result;
  const std::optional<tcp::StreamId> stream =
      network.streams.accept(local_.port, keeps_urgent_inline());
  if (!stream) return -EAGAIN;
  accepted = make<ClientSocket>(family(), options_, *stream);
  return 0;
}

// The rest stay where they count against the port's limit, and any listener may take them.
void TcpSocket::claim_client() {
  constexpr size_t kMostClaimed = 64;
  if (backlog_size() >= kMostClaimed) return;
  if (const std::optional<tcp::StreamId> stream =
          network.streams.accept(local_.port, keeps_urgent_inline())) {
    enqueue(make<ClientSocket>(family(), options_, *stream));
  }
}

uint32_t TcpSocket::ready(const Thread& thread) const {
  const bool has_client = is_published_ && network.streams.acceptable(local_.port) > 0;
  return LocalSocket::ready(thread) | (has_client ? kReadable : 0);
}

Result TcpSocket::shutdown(bool input, bool output) {
  if (is_closed_tcp()) return -ENOTCONN;
  if (state_ == State::kConnected) return LocalSocket::shutdown(input, output);
  if (input) {
    withdraw();
    stop_listening();
    notify(POLLHUP);
  }
  return 0;
}

Result TcpSocket::connect(Thread&, ByteView name) {
  const InetAddress destination = InetAddress::parse(family(), name).as_destination();
  if (state_ != State::kIdle) return -EISCONN;
  if (TcpSocket* const listener = find_listener(destination)) {
    return connect_to_listener(*listener, destination);
  }
  if (is_name_server(destination)) {
    checked(address_to(destination));
    state_ = State::kConnected;
    dns_query_.emplace();
    notify(kWritable);
    return 0;
  }
  return unsupported(ECONNREFUSED, "connecting to {}, which is outside the server",
                     destination.text());
}

TcpSocket* TcpSocket::find_listener(const InetAddress& destination) const {
  if (!destination.is_local()) return nullptr;
  for (InetSocket* const holder : holders_of(destination.port)) {
    auto* const socket = static_cast<TcpSocket*>(holder);
    if (socket->state_ == State::kListening && socket->covers(destination)) return socket;
  }
  return nullptr;
}

Result TcpSocket::connect_to_listener(TcpSocket& listener, const InetAddress& destination) {
  if (!listener.has_room_for(*this)) return -EAGAIN;
  checked(address_to(destination));
  const Ref<TcpSocket> other_end = make<TcpSocket>(listener.family());
  other_end->options_ = listener.options_;
  other_end->local_ = remote_;
  other_end->remote_ = local_;
  join(*this, *other_end);
  listener.enqueue(other_end);
  return 0;
}

Result TcpSocket::send(Thread& thread, Buffers& from, Envelope& envelope) {
  return dns_query_ ? send_dns_query(from) : LocalSocket::send(thread, from, envelope);
}

// Each message follows its length, in two bytes.
Result TcpSocket::send_dns_query(Buffers& from) {
  if (output_ended_ || input_ended_) return -EPIPE;
  const size_t count = dns_query_->push(from, UINT16_MAX);
  for (ByteView bytes; (bytes = dns_query_->view()).size() >= 2;) {
    const size_t length = bytes[0] << 8 | bytes[1];
    if (bytes.size() < 2 + length) break;
    if (!ask_name_server(remote_, copy_of(bytes.subspan(2, length)))) end_input();
    dns_query_->pop(2 + length);
  }
  return static_cast<Result>(count);
}

void TcpSocket::take_dns_reply(const InetAddress&, ByteView reply) {
  if (reply.empty() || is_full()) return end_input();
  Bytes framed{static_cast<uint8_t>(reply.size() >> 8), static_cast<uint8_t>(reply.size())};
  append(framed, reply);
  deliver({.bytes = ByteQueue(std::move(framed))});
}

}  // namespace understudy::runtime
