// Asks another machine's kernel for a sign of life, with a bare TCP handshake.
#pragma once

#include <array>

#include "link/transport/link.h"

namespace understudy::link {

class KernelProbe {
 public:
  // `answered` runs in the loop. Only silence is evidence, so any failure counts as an answer too.
  KernelProbe(Hub& hub, std::function<void()> answered);
  ~KernelProbe() { cancel(); }

  // The last few stay out, since their answers may only be queued.
  void start(Endpoint address);

 private:
  void close(Fd& socket);
  void cancel();

  EventLoop& loop_;
  const std::function<void()> answered_;
  std::array<Fd, 3> sockets_;  // The oldest first.
};

}  // namespace understudy::link
