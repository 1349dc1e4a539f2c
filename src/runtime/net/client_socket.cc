#include "runtime/net/client_socket.h"
#include "runtime/carrier/wings.h"

#include <netinet/tcp.h>

#include "runtime/host/host.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/net/network.h"

namespace understudy::runtime {
namespace {

uint8_t tcp_state_of(const tcp::Streams::Status& status) {
  if (!status.output_ended) return status.peer_finished ? TCP_CLOSE_WAIT : TCP_ESTABLISHED;
  if (status.delivered) return status.peer_finished ? TCP_CLOSE : TCP_FIN_WAIT2;
  return status.peer_finished ? TCP_LAST_ACK : TCP_FIN_WAIT1;
}

// The processor reads ahead by itself in a longer message.
Stretch start_of(const Buffers& buffers) {
  constexpr uint16_t kShortMessage = 128;
  return {reinterpret_cast<Address>(buffers.front().data()), kShortMessage};
}

// Hands `buffers` to `move` piece by piece, until it takes less than a whole one.
template <class Move>
size_t move_pieces(Buffers& buffers, Move&& move) {
  size_t total = 0;
  while (!buffers.empty()) {
    const MutableBytes piece = buffers.front();
    const size_t count = move(piece, total);
    buffers.advance(count);
    total += count;
    if (count < piece.size()) break;
  }
  return total;
}

}  // namespace

ClientSocket::ClientSocket(int family, const SocketOptions& inherited, tcp::StreamId stream,
                           Weak<Socket> front)
    : Saved(family, SOCK_STREAM, IPPROTO_TCP), stream_(stream), front_(front) {
  options_ = inherited;
  own_stream();
  if (options_.number(SOL_SOCKET, SO_KEEPALIVE) != 0 ||
      options_.number(SOL_TCP, TCP_USER_TIMEOUT) != 0) {
    update_patience();
  }
}

ClientSocket::~ClientSocket() {
  if (resets_on_close()) {
    network.streams.abort(stream_);
  } else {
    network.streams.close(stream_);
  }
}

void ClientSocket::restored() {
  own_stream();
}

void ClientSocket::own_stream() {
  Socket* const front = front_.get();
  stream_ = network.streams.set_owner(stream_.id, front != nullptr ? front : this);
}

// A session is started for its client. Another session may hand it a second connection, as Samba's
// do when a client opens several channels.
void ClientSocket::note_reader(const Thread& thread) {
  Process& reader = *thread.process;
  if (AddressSpace::Points& points = reader.memory->points; points.seen != kernel.points_added) {
    points.are_due = true;
    points.reader = thread.tid;
  }
  const bool is_handed_on = std::exchange(was_read_, true);
  if (reader.client == number_) return;
  const bool is_session = reader.client == 0 ? reader.clients_before >= number_ : is_handed_on;
  if (reader.client == 0) reader.client = number_;
  if (reader.job != kServer || reader.daemon) return;
  (is_session ? kernel.succession.session_has_read : kernel.succession.other_has_read) = true;
}

Result ClientSocket::receive(Buffers& into, int flags, Envelope& envelope) {
  tcp::Streams& streams = network.streams;
  last_read_into_ = start_of(into);
  const bool consumes = (flags & MSG_PEEK) == 0 && !into.empty();
  const size_t count = move_pieces(into, [&](MutableBytes piece, size_t before) {
    return streams.peek(stream_, piece, before);
  });
  if (consumes) {
    streams.discard(stream_, count);
  } else {
    streams.watch(stream_);
  }
  // A thread that twice finds nothing is polling, which is no cost of what it has read.
  const bool polls = std::exchange(was_found_empty_, count == 0) && count == 0;
  if (polls && run_queue.running) run_queue.running->works_for = 0;
  if (count > 0) {
    if (Thread* reader = run_queue.running) {
      reader->works_for = stream_.id;
      note_reader_of(stream_.id);
      if (number_ != 0) note_reader(*reader);
      if (consumes) reader->calls_until_loop = kCallsOfALoop;
    }
    network.heard_at = host.clocks.monotonic();
    return static_cast<Result>(count);
  }

  const tcp::Streams::Status status = streams.status(stream_);
  if (status.unread > 0) return 0;
  if (!status.input_ended) return -EAGAIN;
  // An error that follows a FIN is for the next write to report.
  return status.input_is_whole ? 0 : -take_error_for(envelope);
}

Result ClientSocket::receive_urgent(Buffers& into, int flags, Envelope& envelope) {
  const std::optional<tcp::Streams::Mark> mark = network.streams.mark(stream_);
  if (!mark || mark->taken || keeps_urgent_inline()) return -EINVAL;
  const tcp::Streams::Status status = network.streams.status(stream_);
  // As on Linux, a reset or a timeout hides the byte, unless a FIN came first.
  if (status.peer_finished && !status.input_is_whole) return -ENOTCONN;
  if (!mark->byte) return status.input_ended ? 0 : -EAGAIN;
  if ((flags & MSG_PEEK) == 0) network.streams.take_urgent(stream_);
  envelope.urgent = true;
  envelope.truncated = into.empty();
  return static_cast<Result>(into.fill_with(*mark->byte));
}

std::optional<size_t> ClientSocket::distance_to_mark() const {
  const std::optional<tcp::Streams::Mark> mark = network.streams.mark(stream_);
  return mark ? std::optional(mark->distance) : std::nullopt;
}

Result ClientSocket::send(Thread&, Buffers& from, Envelope& envelope) {
  last_written_from_ = start_of(from);
  const size_t count = move_pieces(
      from, [&](ByteView piece, size_t) { return network.streams.write(stream_, piece); });
  if (count > 0) return static_cast<Result>(count);

  if (!network.streams.status(stream_).output_ended) return from.empty() ? 0 : -EAGAIN;
  const int error = take_error_for(envelope);
  return error != 0 ? -error : -EPIPE;
}

uint32_t ClientSocket::ready(const Thread&) const {
  const tcp::Streams::Status status = network.streams.status(stream_);
  uint32_t events = 0;
  if (status.unread > 0) events |= kReadable;
  if (status.urgent) events |= POLLPRI;
  if (status.input_ended) events |= kReadable | POLLRDHUP;
  if (status.writable || status.output_ended) events |= kWritable;
  if (status.input_ended && status.output_ended) events |= POLLHUP;
  if (status.error != 0) events |= POLLERR;
  return events;
}

bool ClientSocket::hides_input() const {
  return network.streams.hides_input(stream_);
}

size_t ClientSocket::room() const {
  return network.streams.status(stream_).room;
}

void ClientSocket::plan_prefetching() const {
  prefetcher.add(stream_.memory().data(), stream_.memory().size());
  prefetcher.add(last_read_into_);
  prefetcher.add(last_written_from_);
}

Result ClientSocket::shutdown(bool input, bool output) {
  notify(POLLHUP);
  if (is_closed_tcp()) return -ENOTCONN;
  if (input) network.streams.shutdown_input(stream_);
  if (output) network.streams.shutdown_output(stream_);
  return 0;
}

SocketName ClientSocket::local_name() const {
  return InetAddress(network.streams.local(stream_)).name(family());
}

std::optional<SocketName> ClientSocket::peer_name() const {
  return InetAddress(network.streams.peer(stream_)).name(family());
}

Result ClientSocket::set_option(int level, int name, ByteView value) {
  const Result result = Socket::set_option(level, name, value);
  const bool is_about_patience = level == SOL_TCP
                                     ? name == TCP_KEEPIDLE || name == TCP_KEEPINTVL ||
                                           name == TCP_KEEPCNT || name == TCP_USER_TIMEOUT
                                     : level == SOL_SOCKET && name == SO_KEEPALIVE;
  if (result == 0 && is_about_patience) update_patience();
  if (level == SOL_SOCKET && name == SO_OOBINLINE) {
    network.streams.keep_urgent_inline(stream_, keeps_urgent_inline());
  }
  return result;
}

void ClientSocket::update_patience() {
  const auto tcp_option = [&](int name) {
    return static_cast<uint32_t>(options_.number(SOL_TCP, name));
  };
  network.streams.set_patience(stream_,
                               {.keepalive = options_.number(SOL_SOCKET, SO_KEEPALIVE) != 0,
                                .idle_seconds = tcp_option(TCP_KEEPIDLE),
                                .interval_seconds = tcp_option(TCP_KEEPINTVL),
                                .probes = tcp_option(TCP_KEEPCNT),
                                .user_timeout_ms = tcp_option(TCP_USER_TIMEOUT)});
}

Socket::Condition ClientSocket::condition() const {
  network.streams.watch(stream_);
  const tcp::Streams::Status status = network.streams.status(stream_);
  const size_t before_mark =
      keeps_urgent_inline() ? SIZE_MAX : distance_to_mark().value_or(SIZE_MAX);
  return {.unread = std::min(status.unread, before_mark),
          .unsent = status.unacknowledged,
          .segment_size = network.streams.segment_size(stream_),
          .tcp_state = tcp_state_of(status)};
}

int ClientSocket::take_error() {
  return network.streams.take_error(stream_);
}

}  // namespace understudy::runtime
