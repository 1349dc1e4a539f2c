#include "runtime/net/tcp_socket.h"

#include <netinet/tcp.h>

#include "runtime/host/host.h"
#include "runtime/net/network.h"

namespace understudy::runtime {

TcpSocket::~TcpSocket() {
  withdraw();
  if (dial_ == Dial::kUnderWay) network.hang_up({local_, remote_});
}

// A short backlog would only make a caller inside the server try again later.
Result TcpSocket::listen(Thread&, uint32_t) {
  if (dial_ != Dial::kNone) return -EINVAL;
  if (state_ != State::kIdle) return state_ == State::kListening ? 0 : -EINVAL;
  if (ensure_port() < 0 || conflicts()) return -EADDRINUSE;
  start_listening(UINT32_MAX);
  for (const IpAddress& own : host.server.virtual_address.all()) {
    const InetAddress endpoint{own, local_.port};
    if (covers(endpoint)) network.publish(published_.emplace_back(endpoint), *this);
  }
  return 0;
}

void TcpSocket::stand_by(bool stands_by) {
  stands_by_ = stands_by;
  for (const tcp::Port port : published_) network.rank_listeners(port);
}

void TcpSocket::withdraw() {
  for (const tcp::Port port : std::exchange(published_, {})) network.withdraw(port, *this);
}

Ref<Socket> TcpSocket::take_client() {
  for (size_t left = published_.size(); left > 0; --left) {
    std::ranges::reverse(published_);
    if (!network.has_client_for(published_.back(), *this)) continue;
    const auto stream = network.streams.accept(published_.back(), keeps_urgent_inline());
    return make<ClientSocket>(family(), options_, stream.value());
  }
  return nullptr;
}

Result TcpSocket::accept(Ref<Socket>& accepted) {
  const Result result = LocalSocket::accept(accepted);
  if (result != -EAGAIN) return result;
  accepted = take_client();
  return accepted ? 0 : -EAGAIN;
}

// The rest stay where they count against the port's limit, and any listener may take them.
void TcpSocket::claim_client() {
  constexpr size_t kMostClaimed = 64;
  if (backlog_size() >= kMostClaimed) return;
  if (const Ref<Socket> client = take_client()) enqueue(client);
}

uint32_t TcpSocket::ready(const Thread& thread) const {
  if (outbound_) return outbound_->ready(thread);
  if (dial_ == Dial::kUnderWay) return 0;
  const bool has_client = std::ranges::any_of(
      published_, [this](tcp::Port port) { return network.has_client_for(port, *this); });
  return LocalSocket::ready(thread) | (has_client ? kReadable : 0);
}

bool TcpSocket::hides_input() const {
  return outbound_ && outbound_->hides_input();
}

size_t TcpSocket::room() const {
  return outbound_ ? outbound_->room() : LocalSocket::room();
}

Socket::Condition TcpSocket::condition() const {
  if (dial_ == Dial::kUnderWay) return {.tcp_state = TCP_SYN_SENT};
  return outbound_ ? outbound_->condition() : LocalSocket::condition();
}

int TcpSocket::take_error() {
  return outbound_ ? outbound_->take_error() : LocalSocket::take_error();
}

Result TcpSocket::set_option(int level, int name, ByteView value) {
  const Result result = LocalSocket::set_option(level, name, value);
  return result == 0 && outbound_ ? outbound_->set_option(level, name, value) : result;
}

Result TcpSocket::shutdown(bool input, bool output) {
  if (outbound_) {
    notify(POLLHUP);
    return outbound_->shutdown(input, output);
  }
  if (dial_ == Dial::kUnderWay) {
    network.hang_up({local_, remote_});
    forget_dial();
    raise_error(ECONNRESET);
    return 0;
  }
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
  if (dial_ != Dial::kNone) return report_dial();
  const InetAddress destination = InetAddress::parse(family(), name).as_destination();
  if (state_ != State::kIdle) return -EISCONN;
  if (TcpSocket* const listener = find_listener(destination)) {
    return connect_to_listener(*listener, destination);
  }
  if (is_outbound(destination)) return dial(destination);
  if (is_name_server(destination)) {
    checked(address_to(destination));
    state_ = State::kConnected;
    dns_query_.emplace();
    notify(kWritable);
    return 0;
  }
  return refuse(ECONNREFUSED, "connecting", destination);
}

Result TcpSocket::dial(const InetAddress& destination) {
  if (local_.is_loopback()) return -EINVAL;
  if (!covers({destination.source_for_destination(), 0})) return -ENETUNREACH;
  checked(address_to(destination));
  if (!network.streams.may_dial({local_, remote_})) return -EADDRNOTAVAIL;
  network.dial({local_, remote_}, *this, options_.number(SOL_TCP, TCP_USER_TIMEOUT));
  take_error();
  dial_ = Dial::kUnderWay;
  return -EINPROGRESS;
}

void TcpSocket::end_dial(const tcp::Streams::Changes::Dial& outcome) {
  dial_ = Dial::kToReport;
  if (outcome.error != 0) {
    input_ended_ = output_ended_ = true;
    return raise_error(outcome.error);
  }
  state_ = State::kConnected;
  outbound_ = make<ClientSocket>(family(), options_, outcome.id, Weak<Socket>(*this));
  network.streams.keep_urgent_inline(outcome.id, keeps_urgent_inline());
  notify(kWritable);
}

Result TcpSocket::report_dial() {
  if (dial_ == Dial::kUnderWay) return -EALREADY;
  dial_ = Dial::kNone;
  if (!is_closed_tcp()) return 0;
  const int error = take_error();
  forget_dial();
  return error != 0 ? -error : -ECONNABORTED;
}

void TcpSocket::forget_dial() {
  dial_ = Dial::kNone;
  state_ = State::kIdle;
  outbound_ = nullptr;
  leave_shared_port();
  local_.address = bound_to_;
  input_ended_ = output_ended_ = false;
}

TcpSocket* TcpSocket::find_listener(const InetAddress& destination) const {
  for (InetSocket* const holder : candidates_for(SOCK_STREAM, destination)) {
    auto* const socket = static_cast<TcpSocket*>(holder);
    if (socket->state_ == State::kListening) return socket;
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

Result TcpSocket::receive(Buffers& into, int flags, Envelope& envelope) {
  if (outbound_) return outbound_->receive(into, flags, envelope);
  if (dial_ == Dial::kNone) return LocalSocket::receive(into, flags, envelope);
  return dial_ == Dial::kUnderWay ? -EAGAIN : -take_error();
}

Result TcpSocket::receive_urgent(Buffers& into, int flags, Envelope& envelope) {
  return outbound_ ? outbound_->receive_urgent(into, flags, envelope) : -EINVAL;
}

std::optional<size_t> TcpSocket::distance_to_mark() const {
  return outbound_ ? outbound_->distance_to_mark() : std::nullopt;
}

Result TcpSocket::send(Thread& thread, Buffers& from, Envelope& envelope) {
  if (outbound_) return outbound_->send(thread, from, envelope);
  if (dial_ == Dial::kUnderWay) return -EAGAIN;
  return dns_query_ ? send_dns_query(from) : LocalSocket::send(thread, from, envelope);
}

Result TcpSocket::send_dns_query(Buffers& from) {
  if (output_ended_ || input_ended_) return -EPIPE;
  const size_t count = dns_query_->push(from, UINT16_MAX);
  while (const std::optional<ByteView> message = first_dns_message(dns_query_->view())) {
    if (ask_name_server(remote_, copy_of(*message)) < 0) end_input();
    dns_query_->pop(2 + message->size());
  }
  return static_cast<Result>(count);
}

void TcpSocket::take_dns_reply(const InetAddress&, ByteView reply) {
  if (reply.size() <= sizeof(DnsSilence) || is_full()) return end_input();
  deliver({.bytes = ByteQueue(with_dns_length(reply))});
}

}  // namespace understudy::runtime
