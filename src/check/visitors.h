// The clients that try a server out.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "check/wire.h"

namespace understudy::check {

// Does the work with the rights, and in the directory, of whoever runs the command.
using AsCaller = std::function<void(const std::function<void()>&)>;

struct Traffic {
  uint64_t connections = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  std::string problem;  // Empty if all went well.
};

class Visitors {
 public:
  virtual ~Visitors() = default;

  // Call once a turn. Returns false once the visit is over.
  virtual bool advance(Instant now) = 0;
  const Traffic& traffic() const { return traffic_; }

 protected:
  Traffic traffic_;
};

// Knows no protocol: on every port it listens for a greeting, sends a line, and hangs up.
std::unique_ptr<Visitors> make_probes(Wire& wire, Instant now);

// Runs a shell command, and relays its connections from 127.0.0.1:$PORT to the server's `port`.
std::unique_ptr<Visitors> make_client(EventLoop& loop, Wire& wire, const std::string& command,
                                      uint16_t port, AsCaller as_caller);

}  // namespace understudy::check
