#include "runtime/net/local_socket.h"

#include <netinet/tcp.h>

#include "runtime/kernel/kernel.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/net/network.h"

namespace understudy::runtime {
namespace {

constexpr size_t kParcelOverhead = 512;
constexpr size_t kLongestWholeWrite = 32 * kKiB;  // Linux queues that much in one piece.
constexpr uint32_t kLongestBacklog = 4096;

}  // namespace

LocalSocket::~LocalSocket() {
  LocalSocket* const peer = peer_.get();
  if (peer != nullptr && !is_datagram()) {
    peer->lose_peer(!inbox_.empty() || resets_on_close());
  }
  stop_listening();
}

// TCP hears only a FIN when its peer closes, and learns the rest by writing.
void LocalSocket::lose_peer(bool abruptly) {
  if (is_closed_tcp()) return;
  if (abruptly) error_ = is_tcp() && peer_finished_ && !output_ended_ ? EPIPE : ECONNRESET;
  input_ended_ = peer_finished_ = true;
  output_ended_ |= abruptly || family() == AF_UNIX;
  notify(POLLHUP);
}

void LocalSocket::join(LocalSocket& first, LocalSocket& second) {
  first.state_ = second.state_ = State::kConnected;
  first.peer_ = Weak(second);
  second.peer_ = Weak(first);
  first.notify(kWritable);
}

void LocalSocket::start_listening(uint32_t backlog) {
  state_ = State::kListening;
  backlog_limit_ = std::min(backlog, kLongestBacklog);
  wake_stalled();
}

void LocalSocket::stop_listening() {
  suspect_circles();
  backlog_.clear();
  state_ = State::kIdle;
  wake_stalled();
}

bool LocalSocket::has_room_for(LocalSocket& caller) {
  if (backlog_.size() <= backlog_limit_) return true;
  stalled_.emplace(caller);
  return false;
}

void LocalSocket::enqueue(Ref<Socket> connection) {
  connection->set_unaccepted(true);
  if (family() == AF_UNIX) network.carriers.emplace(*this);
  backlog_.push_back(std::move(connection));
  notify(kReadable);
}

Result LocalSocket::accept(Ref<Socket>& accepted) {
  if (is_datagram()) return -EOPNOTSUPP;
  if (state_ != State::kListening) return -EINVAL;
  if (backlog_.empty()) return input_ended_ ? -EINVAL : -EAGAIN;
  accepted = backlog_.front();
  accepted->set_unaccepted(false);
  backlog_.pop_front();
  wake_stalled();
  return 0;
}

void LocalSocket::wake_stalled() {
  for (const Weak<LocalSocket>& stalled : std::exchange(stalled_, {})) {
    if (LocalSocket* const socket = stalled.get()) socket->notify(kWritable);
  }
}

Result LocalSocket::shutdown(bool input, bool output) {
  input_ended_ |= input;
  output_ended_ |= output;
  notify(POLLHUP);
  LocalSocket* const peer = peer_.get();
  if (peer == nullptr || is_datagram()) return 0;
  peer->output_ended_ |= input && family() == AF_UNIX;
  peer->input_ended_ |= output;
  peer->peer_finished_ |= output;
  peer->notify(POLLHUP);
  return 0;
}

void LocalSocket::end_input() {
  input_ended_ = true;
  notify(POLLHUP);
}

void LocalSocket::raise_error(int error) {
  error_ = error;
  notify(POLLERR);
}

LocalSocket::Parcel LocalSocket::wrap(const Thread& thread, Envelope& envelope) {
  const Identity self{thread.process->pid, thread.credentials.uid.real,
                      thread.credentials.gid.real};
  return {.files = std::move(envelope.files), .sender = envelope.sender.value_or(self)};
}

Result LocalSocket::send(Thread& thread, Buffers& from, Envelope& envelope) {
  if (family() != AF_UNIX || type() != SOCK_STREAM) {
    if (const int error = take_error_for(envelope)) return -error;
  }
  if (output_ended_) return -EPIPE;
  if (state_ != State::kConnected) return family() == AF_UNIX ? -ENOTCONN : -EPIPE;
  LocalSocket* const peer = peer_.get();
  if (peer == nullptr) return send_to_nobody(from);
  if (is_tcp() && peer->input_ended_ && peer->output_ended_ && !from.empty()) {
    peer->lose_peer(true);
    return send_to_nobody(from);
  }
  if (type() == SOCK_STREAM) return send_bytes(*peer, from, wrap(thread, envelope));
  return send_datagram(*peer, from, wrap(thread, envelope));
}

Result LocalSocket::send_to_nobody(Buffers& from) {
  if (is_datagram()) {
    state_ = State::kIdle;
    suspect_circles();
    inbox_.clear();
    queued_ = 0;
    return -ECONNREFUSED;
  }
  if (!from.empty()) lose_peer(true);
  return static_cast<Result>(from.consume(SIZE_MAX, [](ByteView) {}));
}

Result LocalSocket::send_bytes(LocalSocket& target, Buffers& from, Parcel parcel) {
  if (from.empty()) return 0;
  const size_t least = family() == AF_UNIX && room() != 0 ? kLongestWholeWrite : 0;
  const size_t count = std::min(from.size(), std::max(room(), least));
  if (count < from.size()) target.stalled_.emplace(*this);
  if (count == 0) return -EAGAIN;
  if (!may_buffer(target.queued_ + count)) return -ENOBUFS;

  Parcel* const last = target.inbox_.empty() ? nullptr : &target.inbox_.back();
  if (last && last->files.empty() && parcel.files.empty() && last->sender == parcel.sender) {
    target.queued_ += last->bytes.push(from, count);
    target.notify(kReadable);
  } else {
    parcel.bytes.push(from, count);
    target.deliver(std::move(parcel));
  }
  return static_cast<Result>(count);
}

Result LocalSocket::send_datagram(LocalSocket& target, Buffers& from, Parcel parcel) {
  if (from.size() > kCapacity) return -EMSGSIZE;
  if (output_ended_ || target.input_ended_) return -EPIPE;
  if (target.is_full()) {
    target.stalled_.emplace(*this);
    return -EAGAIN;
  }
  if (!may_buffer(target.queued_ + from.size())) return -ENOBUFS;
  if (SocketName name = local_name(); name.size() > sizeof(sa_family_t)) {
    parcel.source = std::move(name);
  }
  const size_t count = parcel.bytes.push(from, SIZE_MAX);
  target.deliver(std::move(parcel));
  return static_cast<Result>(count);
}

void LocalSocket::deliver(Parcel parcel) {
  queued_ += parcel.bytes.size() + kParcelOverhead;
  if (!parcel.files.empty()) {
    network.carriers.emplace(*this);
    suspect_circles();
  }
  inbox_.push_back(std::move(parcel));
  notify(kReadable);
}

Result LocalSocket::receive(Buffers& into, int flags, Envelope& envelope) {
  if (!is_datagram() && state_ != State::kConnected) {
    return family() == AF_UNIX && type() == SOCK_STREAM ? -EINVAL : -ENOTCONN;
  }
  if (error_ != 0 && error_ != EPIPE && (inbox_.empty() || type() != SOCK_STREAM)) {
    if (const int error = take_error_for(envelope)) return -error;
  }
  if (inbox_.empty()) {
    const bool may_block = (flags & MSG_DONTWAIT) == 0 && (this->flags() & O_NONBLOCK) == 0;
    return input_ended_ && (may_block || !is_datagram()) ? 0 : -EAGAIN;
  }
  const size_t count = type() == SOCK_STREAM ? take_bytes(into, (flags & MSG_PEEK) != 0, envelope)
                                             : take_datagram(into, flags, envelope);
  if (!is_half_full()) wake_stalled();
  return static_cast<Result>(count);
}

void LocalSocket::open_parcel(Parcel& parcel, bool peeking, Envelope& envelope) const {
  if (!parcel.files.empty()) suspect_circles();
  if (state_ == State::kConnected && run_queue.running)
    note_local_input(*run_queue.running->process, parcel.sender.pid);
  envelope.name = parcel.source;
  envelope.files = peeking ? parcel.files : std::exchange(parcel.files, {});
  if (options_.number(SOL_SOCKET, SO_PASSCRED) != 0) envelope.sender = parcel.sender;
}

// As on Linux, a read ends with a parcel that carries files, and before one from another sender.
size_t LocalSocket::take_bytes(Buffers& into, bool peeking, Envelope& envelope) {
  size_t total = 0;
  for (auto parcel = inbox_.begin(); parcel != inbox_.end() && !into.empty();) {
    if (!envelope.files.empty() || (envelope.sender && envelope.sender != parcel->sender)) break;
    open_parcel(*parcel, peeking, envelope);
    const size_t count = into.fill_from(parcel->bytes.view());
    total += count;
    if (peeking) {
      ++parcel;
      continue;
    }
    parcel->bytes.pop(count);
    queued_ -= count;
    if (parcel->bytes.empty()) {
      parcel = inbox_.erase(parcel);
      queued_ -= kParcelOverhead;
    }
  }
  return total;
}

size_t LocalSocket::take_datagram(Buffers& into, int flags, Envelope& envelope) {
  const bool peeking = (flags & MSG_PEEK) != 0;
  Parcel& parcel = inbox_.front();
  open_parcel(parcel, peeking, envelope);
  const size_t size = parcel.bytes.size();
  const size_t copied = into.fill_from(parcel.bytes.view());
  envelope.truncated = copied < size;
  if (!peeking) {
    inbox_.pop_front();
    queued_ -= size + kParcelOverhead;
  }
  if (envelope.truncated && into.is_cut_short()) fail(EFAULT);
  return (flags & MSG_TRUNC) != 0 ? size : copied;
}

uint32_t LocalSocket::ready(const Thread&) const {
  uint32_t events = error_ != 0 ? POLLERR : 0;
  if (!inbox_.empty() || !backlog_.empty()) events |= kReadable;
  if (input_ended_) events |= kReadable | POLLRDHUP;
  if (input_ended_ && output_ended_) events |= POLLHUP;
  if (state_ == State::kListening) return events;
  if (state_ == State::kIdle && !is_datagram()) events |= POLLHUP;

  LocalSocket* const peer = peer_.get();
  if (peer == nullptr || output_ended_ || !peer->is_half_full()) return events | kWritable;
  peer->stalled_.emplace(*this);
  return events;
}

size_t LocalSocket::room() const {
  const LocalSocket* const peer = peer_.get();
  return peer == nullptr ? kCapacity : kCapacity - std::min(peer->queued_, kCapacity);
}

// Inside the server a FIN arrives, and is acknowledged, at once.
uint8_t LocalSocket::connected_tcp_state() const {
  if (output_ended_) return peer_finished_ ? TCP_CLOSE : TCP_FIN_WAIT2;
  return peer_finished_ ? TCP_CLOSE_WAIT : TCP_ESTABLISHED;
}

Socket::Condition LocalSocket::condition() const {
  Condition now{.listening = state_ == State::kListening, .tcp_state = TCP_CLOSE};
  if (now.listening) now.tcp_state = TCP_LISTEN;
  if (state_ == State::kConnected) now.tcp_state = connected_tcp_state();
  if (!inbox_.empty()) {
    now.unread =
        is_datagram() ? inbox_.front().bytes.size() : queued_ - inbox_.size() * kParcelOverhead;
  }
  if (family() == AF_UNIX) now.unsent = kCapacity - room();
  return now;
}

void LocalSocket::save(Writer& writer) const {
  Socket::save(writer);
  writer(state_, peer_, peer_finished_, input_ended_, output_ended_, inbox_, queued_, backlog_,
         backlog_limit_, stalled_, error_);
}

void LocalSocket::load(Reader& reader) {
  Socket::load(reader);
  reader(state_, peer_, peer_finished_, input_ended_, output_ended_, inbox_, queued_, backlog_,
         backlog_limit_, stalled_, error_);
}

}  // namespace understudy::runtime
