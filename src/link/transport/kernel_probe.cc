#include "link/transport/kernel_probe.h"

#include <sys/epoll.h>

#include <algorithm>

#include "link/transport/socket.h"
#include "link/transport/switchboard.h"

namespace understudy::link {

KernelProbe::KernelProbe(Hub& hub, std::function<void()> answered)
    : loop_(hub.switchboard().loop()), answered_(std::move(answered)) {}

void KernelProbe::start(Endpoint address) {
  close(sockets_.front());
  std::ranges::rotate(sockets_, sockets_.begin() + 1);
  const Fd& socket = sockets_.back() = start_connecting(address);
  if (!socket) return loop_.post(answered_);
  abort_on_close(socket.get());
  loop_.watch(socket.get(), EPOLLOUT, [this](uint32_t) {
    cancel();
    answered_();
  });
}

void KernelProbe::close(Fd& socket) {
  if (socket) loop_.forget(socket.get());
  socket.reset();
}

void KernelProbe::cancel() {
  for (Fd& socket : sockets_) close(socket);
}

}  // namespace understudy::link
