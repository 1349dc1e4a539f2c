#include "link/transport/connector.h"

#include <sys/epoll.h>

#include <cstring>

#include "base/error.h"
#include "link/transport/socket.h"

namespace understudy::link {
namespace {

constexpr Duration kStragglerLife = 10s;

}  // namespace

Connector::Connector(Switchboard& board, Endpoint address, Ends ends)
    : loop_(board.loop()),
      address_(address),
      ends_(std::move(ends)),
      alarm_(board, [this](Instant now) { time_out(now); }) {}

Connector::~Connector() {
  forget(attempt_);
  forget(straggler_);
}

bool Connector::start(Instant now, Duration patience) {
  INVARIANT(!attempt_);
  attempt_ = start_connecting(address_);
  if (!attempt_) return false;
  watch(attempt_);
  alarm_.set(now + patience);
  return true;
}

void Connector::finish(Fd& socket) {
  if (is_connecting(socket.get())) return;
  Fd finished = forget(socket);
  const int error = error_of(finished.get());
  if (error != 0 && &socket == &straggler_) return;
  alarm_.cancel();
  if (error != 0) {
    return ends_.failed(error == ECONNREFUSED ? "nothing listens there" : std::strerror(error));
  }
  forget(attempt_);
  forget(straggler_);
  ends_.connected(std::move(finished));
}

void Connector::time_out(Instant now) {
  // We may have been stopped while it got through.
  if (!is_connecting(attempt_.get())) return finish(attempt_);
  Fd late = forget(attempt_);
  if (!straggler_ || now >= straggler_since_ + kStragglerLife) {
    forget(straggler_);
    straggler_ = std::move(late);
    straggler_since_ = now;
    watch(straggler_);
  }
  ends_.timed_out();
}

void Connector::watch(Fd& socket) {
  loop_.watch(socket.get(), EPOLLOUT, [this, &socket](uint32_t) { finish(socket); });
}

Fd Connector::forget(Fd& socket) {
  if (socket) loop_.forget(socket.get());
  return std::exchange(socket, {});
}

}  // namespace understudy::link
