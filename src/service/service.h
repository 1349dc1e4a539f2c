// What a node owes the system that runs it as a service.
#pragma once

#include <functional>

#include "base/event_loop.h"

namespace understudy::service {

// Turns SIGTERM and SIGINT into `stop`, and SIGHUP into `reload`, called inside the loop's wait().
// `reload` throws an Error to refuse, which is logged.
// It blocks them, so make it before any thread starts, and unblock them in a child process.
class ServiceSignals {
 public:
  ServiceSignals(EventLoop& loop, std::function<void()> stop, std::function<void()> reload);
  ~ServiceSignals();

 private:
  EventLoop& loop_;
  Fd signals_;
};

// Sends a node of the same user SIGHUP, and throws unless it answers that it has reloaded.
void ask_to_reload(pid_t node, Duration patience);

// Tells systemd, if it started this process, that the node is listening.
void notify_started();

}  // namespace understudy::service
