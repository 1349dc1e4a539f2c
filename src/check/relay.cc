#include "check/relay.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace understudy::check {

Relay::Relay(EventLoop& loop, Fd socket, std::function<void()> on_ready)
    : loop_(loop), socket_(std::move(socket)) {
  loop_.watch(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLET,
              [this, on_ready = std::move(on_ready)](uint32_t) {
                readable_ = true;
                on_ready();
              });
}

size_t Relay::read_for(Caller& caller) {
  std::array<uint8_t, 64 * kKiB> buffer;
  const size_t before = caller.output.size();
  while (readable_ && !caller.closing && caller.output.size() < Caller::kBuffer) {
    const ssize_t count = read(socket(), buffer.data(), buffer.size());
    if (count > 0) {
      append(caller.output, ByteView(buffer).first(count));
    } else {
      readable_ = false;
      was_reset_ |= count < 0 && errno != EAGAIN;
      caller.closing = count == 0 || was_reset_;
    }
  }
  return caller.output.size() - before;
}

size_t Relay::write_from(Caller& caller) {
  Bytes& bytes = caller.input;
  const size_t before = bytes.size();
  while (!bytes.empty()) {
    const ssize_t count = send(socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) break;
    was_reset_ |= count < 0;
    bytes.erase(bytes.begin(), count < 0 ? bytes.end() : bytes.begin() + count);
  }
  return before - bytes.size();
}

void Relay::pass_end(const Caller& caller) {
  if (caller.input.empty() && caller.input_ended() && !std::exchange(sent_end_, true)) {
    shutdown(socket(), SHUT_WR);
  }
}

}  // namespace understudy::check
