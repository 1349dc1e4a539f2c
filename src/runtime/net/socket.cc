#include "runtime/net/socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "runtime/host/host.h"
#include "runtime/io/transfer.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/net/interfaces.h"

namespace understudy::runtime {
namespace {

Bytes encoded(int number) {
  return copy_of(bytes_of_value(number));
}

}  // namespace

Result Socket::send_message(Thread& thread, Buffers& from, int flags, Envelope& envelope) {
  envelope.is_partway = thread.call.is_partway();
  const Result result = send(thread, from, envelope);
  const bool signals = type_ == SOCK_STREAM && (flags & MSG_NOSIGNAL) == 0;
  if (result == -EPIPE && signals && thread.call.progress == 0) raise_broken_pipe(thread);
  return result;
}

Result Socket::read(Thread&, Buffers& into, Offset) {
  Envelope envelope;
  return into.empty() ? 0 : receive(into, 0, envelope);
}

Result Socket::write(Thread& thread, Buffers& from, Offset) {
  Envelope envelope;
  return send_message(thread, from, 0, envelope);
}

// Linux's Unix streams do drop the error.
int Socket::take_error_for(const Envelope& envelope) {
  return envelope.is_partway && (is_tcp() || type_ != SOCK_STREAM) ? 0 : take_error();
}

bool Socket::resets_on_close() const {
  return is_unaccepted_ || (family_ != AF_UNIX && options_.resets_on_close());
}

bool Socket::is_closed_tcp() const {
  return is_tcp() && condition().tcp_state == TCP_CLOSE;
}

bool Socket::has_level(int level) const {
  if (level == SOL_TCP) return is_tcp();
  if (level == SOL_IP) return family_ == AF_INET || family_ == AF_INET6;
  return level != SOL_IPV6 || family_ == AF_INET6;
}

Result Socket::set_option(int level, int name, ByteView value) {
  if (family_ == AF_UNIX && level != SOL_SOCKET) return -EOPNOTSUPP;
  return has_level(level) ? options_.set(level, name, value) : -ENOPROTOOPT;
}

Bytes Socket::get_option(int level, int name) {
  if (!has_level(level)) fail(EOPNOTSUPP);
  std::optional<Bytes> value = options_.get(level, name);
  if (!value && level == SOL_SOCKET) value = get_socket_state(name);
  if (!value && level == SOL_TCP) value = get_tcp_state(name);
  if (!value && level == SOL_IP && name == IP_OPTIONS) value.emplace();
  if (!value)
    checked(unsupported(ENOPROTOOPT, "reading socket option {} at level {}", name, level));
  return *value;
}

std::optional<Bytes> Socket::get_socket_state(int name) {
  switch (name) {
    case SO_TYPE:
      return encoded(type_);
    case SO_DOMAIN:
      return encoded(family_);
    case SO_PROTOCOL:
      return encoded(protocol_);
    case SO_ERROR:
      return encoded(take_error());
    case SO_ACCEPTCONN:
      return encoded(condition().listening ? 1 : 0);
    case SO_SNDLOWAT:
      return encoded(1);
    case SO_PEERCRED:
      return copy_of(bytes_of_value(condition().peer));
    default:
      return std::nullopt;
  }
}

std::optional<Bytes> Socket::get_tcp_state(int name) const {
  const Condition now = condition();
  if (name == TCP_MAXSEG) return encoded(now.segment_size);
  if (name == TCP_CONGESTION) return copy_of(bytes_of_value(std::array<char, 16>{"cubic"}));
  if (name != TCP_INFO) return std::nullopt;
  tcp_info info;
  std::memset(&info, 0, sizeof info);
  info.tcpi_state = now.tcp_state;
  // Linux's before it has timed a round trip. Samba gives a client six of these to acknowledge.
  info.tcpi_rto = 1s / 1us;
  info.tcpi_snd_mss = info.tcpi_rcv_mss = info.tcpi_advmss = now.segment_size;
  return copy_of(bytes_of_value(info));
}

Result Socket::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  if (request == SIOCATMARK) {
    guest::write(argument, distance_to_mark() == 0U ? 1 : 0);
    return 0;
  }
  if (request == SIOCINQ || request == SIOCOUTQ) {
    const Condition now = condition();
    if (now.listening) return -EINVAL;
    const size_t count = request == SIOCINQ ? now.unread : now.unsent;
    guest::write(argument, static_cast<int>(count));
    return 0;
  }
  const std::optional<Result> result = interface_ioctl(request, argument);
  return result ? *result : File::ioctl(thread, request, argument);
}

struct stat Socket::status() const {
  return status_of_type(S_IFSOCK | 0777);
}

std::string Socket::link_text() const {
  return fmt::format("socket:[{}]", id());
}

std::optional<Duration> Socket::timeout(uint32_t events) const {
  return options_.timeout(events == kWritable);
}

void Socket::save(Writer& writer) const {
  File::save(writer);
  writer(options_, family_, type_, protocol_, is_unaccepted_);
}

void Socket::load(Reader& reader) {
  File::load(reader);
  reader(options_, family_, type_, protocol_, is_unaccepted_);
}

Socket& socket_for_call(Thread& thread, int fd) {
  Socket* const socket = file_for_call(thread, fd).as_socket();
  if (socket == nullptr) fail(ENOTSOCK);
  return *socket;
}

}  // namespace understudy::runtime
