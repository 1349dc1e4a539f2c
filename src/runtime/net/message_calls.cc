// send, recv and their relatives.
#include <sys/uio.h>

#include "runtime/host/host.h"
#include "runtime/io/calls.h"
#include "runtime/io/timeouts.h"
#include "runtime/io/transfer.h"
#include "runtime/net/arguments.h"
#include "runtime/net/control_messages.h"

namespace understudy::runtime {
namespace {

using enum Direction;

Address address_of(const void* pointer) {
  return reinterpret_cast<Address>(pointer);
}

Result send(Thread& thread, Socket& socket, Buffers from, int flags, Envelope& envelope) {
  if ((flags & (MSG_OOB | MSG_FASTOPEN)) != 0) {
    return unsupported(EOPNOTSUPP, "sending with MSG_OOB or MSG_FASTOPEN");
  }
  if (from.is_cut_short()) return -EFAULT;
  const size_t size = from.size();
  from.advance(thread.call.progress);
  guest::await_pages(thread, from);
  return transfer(thread, socket, kOut, size, {(flags & MSG_DONTWAIT) == 0, true},
                  [&] { return socket.send_message(thread, from, flags, envelope); });
}

// TCP drops the bytes, and never looks at the server's buffer.
bool discards(const Socket& socket, int flags) {
  return (flags & MSG_TRUNC) != 0 && socket.is_tcp();
}

Buffers nowhere(size_t size) {
  constexpr size_t kMostDiscarded = 8 * kMiB;
  static Bytes scratch(256 * kKiB);
  Buffers buffers;
  for (size = std::min(size, kMostDiscarded); buffers.size() < size;) {
    buffers.add(MutableBytes(scratch).first(std::min(scratch.size(), size - buffers.size())));
  }
  return buffers;
}

// What is peeked at stays, so each attempt starts from the beginning.
Result peek_at_all(Thread& thread, Socket& socket, Buffers into, int flags, Envelope& envelope) {
  const Result count = socket.receive(into, flags, envelope);
  const bool may_grow = (socket.ready(thread) & POLLRDHUP) == 0 && !into.empty() &&
                        socket.distance_to_mark() != static_cast<size_t>(count);
  if (count != -EAGAIN && (count <= 0 || !may_grow || signal_pending(thread))) return count;
  const Result waited = wait_for(thread, socket, kIn);
  return is_blocked(waited) ? waited : count;
}

Result receive(Thread& thread, Socket& socket, Buffers into, int flags, Envelope& envelope) {
  if ((flags & MSG_OOB) != 0) return socket.receive_urgent(into, flags, envelope);
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  const size_t size = into.size();
  constexpr int kPeeksAtAll = MSG_PEEK | MSG_WAITALL;
  if ((flags & (kPeeksAtAll | MSG_DONTWAIT)) == kPeeksAtAll && socket.is_tcp() &&
      is_blocking(thread, socket)) {
    return peek_at_all(thread, socket, std::move(into), flags, envelope);
  }
  into.advance(thread.call.progress);
  const bool wants_all = (flags & kPeeksAtAll) == MSG_WAITALL && socket.type() == SOCK_STREAM;
  return transfer(thread, socket, kIn, size, {(flags & MSG_DONTWAIT) == 0, wants_all}, [&] {
    envelope.is_partway = thread.call.is_partway();
    const bool at_mark = thread.call.progress > 0 && socket.distance_to_mark() == 0U;
    return envelope.files.empty() && !at_mark ? socket.receive(into, flags, envelope) : 0;
  });
}

Buffers buffers_of(Direction direction, const msghdr& header) {
  if (header.msg_iovlen > UIO_MAXIOV) fail(EMSGSIZE);
  return buffers_at(direction, address_of(header.msg_iov), header.msg_iovlen);
}

// Calls `move` with each header that is left, until one fails or `is_last` says so.
Result for_each_header(Thread& thread, Address headers, uint32_t count,
                       const std::function<Result(Address)>& move,
                       const std::function<bool(Address, Result)>& is_last) {
  uint64_t& done = thread.call.messages;
  while (done < std::min<uint32_t>(count, UIO_MAXIOV)) {
    const Address header = headers + done * sizeof(mmsghdr);
    Result result = 0;
    try {
      result = move(header);
    } catch (const CallEnded& ended) {
      result = ended.result;
    }
    if (is_blocked(result) && (done == 0 || !signal_pending(thread))) return result;
    if (result < 0) return done == 0 ? result : static_cast<Result>(done);
    guest::write(header + offsetof(mmsghdr, msg_len), static_cast<uint32_t>(result));
    thread.call.progress = 0;
    ++done;
    if (is_last(header, result)) break;
  }
  return static_cast<Result>(done);
}

}  // namespace

Result sys_sendto(Thread& thread, int fd, Address buffer, size_t size, int flags, Address address,
                  int address_size) {
  Socket& socket = socket_for_call(thread, fd);
  Envelope envelope;
  if (address != 0) envelope.name = copy_of(name_at(address, address_size));
  return send(thread, socket, buffer_at(kOut, buffer, size), flags, envelope);
}

Result sys_recvfrom(Thread& thread, int fd, Address buffer, size_t size, int flags, Address address,
                    Address address_size) {
  Socket& socket = socket_for_call(thread, fd);
  Envelope envelope;
  Buffers into = discards(socket, flags) ? nowhere(size) : buffer_at(kIn, buffer, size);
  const Result result = receive(thread, socket, std::move(into), flags, envelope);
  if (result >= 0 && address != 0) write_name(address, address_size, envelope.name);
  return result;
}

Result sys_sendmsg(Thread& thread, int fd, Address header_at, int flags) {
  Socket& socket = socket_for_call(thread, fd);
  const auto header = guest::read<msghdr>(header_at);
  Envelope envelope;
  if (header.msg_name != nullptr) {
    const int size = std::min<int>(static_cast<int>(header.msg_namelen), sizeof(sockaddr_storage));
    envelope.name = copy_of(name_at(address_of(header.msg_name), size));
  }
  if (header.msg_controllen > 0 && thread.call.progress == 0) {
    const ByteView control = guest::readable(address_of(header.msg_control), header.msg_controllen);
    parse_control_messages(thread, socket, control, envelope);
  }
  return send(thread, socket, buffers_of(kOut, header), flags, envelope);
}

Result sys_recvmsg(Thread& thread, int fd, Address header_at, int flags) {
  Socket& socket = socket_for_call(thread, fd);
  const auto header = guest::read<msghdr>(header_at);
  const MutableBytes space = guest::writable(address_of(header.msg_control),
                                             header.msg_control ? header.msg_controllen : 0);
  Envelope envelope;
  Buffers into = buffers_of(kIn, header);
  if (discards(socket, flags)) into = nowhere(into.size());
  const Result result = receive(thread, socket, std::move(into), flags, envelope);
  if (result < 0) return result;

  if (header.msg_name != nullptr) {
    write_name(address_of(header.msg_name), header_at + offsetof(msghdr, msg_namelen),
               envelope.name);
  }
  const int close_on_exec = flags & MSG_CMSG_CLOEXEC;
  const ControlMessages control =
      write_control_messages(thread, envelope, close_on_exec != 0, space);
  guest::write(header_at + offsetof(msghdr, msg_controllen), control.size);
  guest::write(header_at + offsetof(msghdr, msg_flags),
               close_on_exec | (envelope.urgent ? MSG_OOB : 0) |
                   (envelope.truncated ? MSG_TRUNC : 0) | (control.truncated ? MSG_CTRUNC : 0));
  return result;
}

Result sys_sendmmsg(Thread& thread, int fd, Address headers, uint32_t count, int flags) {
  return for_each_header(
      thread, headers, count,
      [&](Address header) { return sys_sendmsg(thread, fd, header, flags); },
      [](Address header, Result sent) {
        return static_cast<size_t>(sent) < buffers_of(kOut, guest::read<msghdr>(header)).size();
      });
}

// As on Linux, the timeout is looked at only after each message.
Result sys_recvmmsg(Thread& thread, int fd, Address headers, uint32_t count, int flags,
                    Address timeout) {
  const std::optional<Duration> limit = timeout_at<timespec>(timeout);
  if (!thread.call.has_blocked) thread.call.started = host.clocks.monotonic();
  const auto time_left = [&] {
    return std::max(thread.call.started + *limit - host.clocks.monotonic(), 0ns);
  };
  const Result result = for_each_header(
      thread, headers, count,
      [&](Address header) {
        const bool has_enough = (flags & MSG_WAITFORONE) != 0 && thread.call.messages > 0;
        return sys_recvmsg(thread, fd, header, has_enough ? flags | MSG_DONTWAIT : flags);
      },
      [&](Address, Result) { return limit && time_left() == 0ns; });
  if (result > 0 && limit) guest::write(timeout, to_timespec(time_left()));
  return result;
}

}  // namespace understudy::runtime
