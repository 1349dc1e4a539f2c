// Threads that carry bulk for all the links of a process, so that their loops need not.
//
// A job goes to the lane that has fewest, and stays there for as long as it asks to. A lane's
// thread starts when it is first needed, and their number does not depend on the number of links.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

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
    uint32_t known_to_ = 0;  // A bit for each lane.
    std::shared_ptr<Job> kept_alive_;
    std::atomic<bool> waiting_ = false;
  };

  // Their threads end with the last user. Null if the host has too few
  // cores to gain by them, or refuses a thread.
  static std::shared_ptr<Lanes> for_sending();
  static std::shared_ptr<Lanes> for_receiving();

  Lanes(uint32_t epoll_events, size_t most_lanes, const char* thread_name);
  ~Lanes();

  // Returns whether there is a lane to lend to.
  bool ensure_one();
  // The job must keep the socket open. To end its wait, shut the socket down.
  void lend(int socket, const std::shared_ptr<Job>& job);

 private:
  class Lane;

  size_t choose_lane();
  bool add_lane();

  const uint32_t epoll_events_;
  const size_t most_lanes_;
  const char* const thread_name_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace understudy::link
