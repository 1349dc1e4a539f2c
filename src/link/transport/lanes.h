// Threads that carry bulk for all the links of a process, so that their loops need not.
//
// A lane waits for any socket that has been lent to it, and whichever lane is idle takes the next
// one that is ready. So the number of threads does not depend on the number of links.
#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "base/fd.h"

namespace understudy::link {

unsigned usable_cores();

class Lanes {
 public:
  // One direction of a socket.
  class Job {
   public:
    virtual ~Job() = default;
    // On a lane. It neither blocks nor throws. Returns whether to come again, once the socket is
    // next ready.
    virtual bool take_turn() = 0;

   private:
    friend Lanes;
    int socket_ = -1;
    std::shared_ptr<Job> kept_alive_;
    std::atomic<bool> waiting_ = false;
  };

  // Their threads start with the first user and end with the last. Null if the host has too few
  // cores to gain by them.
  static std::shared_ptr<Lanes> for_sending();
  static std::shared_ptr<Lanes> for_receiving();

  Lanes(uint32_t epoll_events, unsigned threads, const char* thread_name);
  ~Lanes();

  // The job must keep the socket open. To end its wait, shut the socket down.
  void lend(int socket, std::shared_ptr<Job> job);

 private:
  void wait_for(int operation, std::shared_ptr<Job> job);
  bool run_next(int timeout_ms);

  const uint32_t epoll_events_;
  const Fd epoll_;
  const Fd stop_;
  std::vector<std::thread> threads_;
};

}  // namespace understudy::link
