#include "link/transport/kernel_probe.h"

#include <sys/epoll.h>

#include "link/transport/socket.h"
#include "link/transport/switchboard.h"

namespace understudy::link {

KernelProbe::KernelProbe(Hub& hub, std::function<void()> answered)
    : loop_(hub.switchboard().loop()), answered_(std::move(answered)) {}

void KernelProbe::start(Endpoint address) {
  cancel();
  socket_ = start_connecting(address);
  if (!socket_) return loop_.post(answered_);
  abort_on_close(socket_.get());
  loop_.watch(socket_.get(), EPOLLOUT, [this](uint32_t) {
    cancel();
    answered_();
  });
}

void KernelProbe::cancel() {
  if (socket_) loop_.forget(socket_.get());
  socket_.reset();
}

}  // namespace understudy::link
