// One thread's wait for descriptors, a deadline, and work posted by other threads. Its owner calls
// wait() in a loop, and between calls lets its protocol cores act on the whole batch of events.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.h"
#include "base/time.h"

namespace understudy {

class EventLoop {
 public:
  using Handler = std::function<void(uint32_t epoll_events)>;

  EventLoop();

  // Level-triggered. A handler may forget any descriptor, its own included, and must tolerate a
  // spurious call.
  void watch(int fd, uint32_t epoll_events, Handler handler);
  void change(int fd, uint32_t epoll_events);
  void forget(int fd);

  // Runs `task` inside a later wait(). This and wake() may be called from any thread, and make a
  // system call only if the loop sleeps.
  void post(std::function<void()> task);
  // Ends the present wait(), or else the next.
  void wake();

  // Sleeps until something is ready or the deadline passes, and runs one round of handlers.
  // Returns how many ran.
  int wait(Instant deadline);

 private:
  void control(int operation, int fd, uint32_t epoll_events);
  std::shared_ptr<Handler> handler_of(int fd) const;
  void wake_locked();
  bool begin_wait(bool wants_sleep);
  bool end_wait(std::vector<std::function<void()>>& tasks);

  Fd epoll_;
  Fd wake_;
  std::vector<std::shared_ptr<Handler>> handlers_;  // By descriptor.

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  bool woken_ = false;
  bool sleeping_ = false;
};

}  // namespace understudy
