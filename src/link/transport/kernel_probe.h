// Asks another machine's kernel for a sign of life, with a bare TCP handshake.
#pragma once

#include "link/transport/link.h"

namespace understudy::link {

class KernelProbe {
 public:
  // `answered` runs in the loop. Only silence is evidence, so any failure counts as an answer too.
  KernelProbe(Hub& hub, std::function<void()> answered);
  ~KernelProbe() { cancel(); }

  // In place of any that is still out.
  void start(Endpoint address);

 private:
  void cancel();

  EventLoop& loop_;
  const std::function<void()> answered_;
  Fd socket_;
};

}  // namespace understudy::link
