// Threads that wait for one thing, in the order they came.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Plain data, which may be moved or destroyed at any time. A thread may be in many queues; waking
// it by any means cancels all its places.
class WaitQueue {
 public:
  // The handler must go on to return a kBlocked value.
  void add(Thread& thread);

  // Wakes the longest waiter, and returns false if there was none.
  bool wake_one();
  void wake_all() {
    while (!places_.empty()) wake_one();
  }

  // Two steps of loading what wake_one() will need.
  void prefetch_place() const { __builtin_prefetch(places_.data() + first_); }
  void prefetch_waiter() const;

  // Cancelled places are left out, because when they get dropped differs between replicas.
  void fields(Writer& writer) {
    drop_cancelled();
    writer(places_);
  }
  void fields(Reader& reader) { reader(places_); }

 private:
  struct Place {
    Pid tid = 0;
    uint64_t ticket = 0;
  };

  static Thread* waiter_at(const Place& place);
  void drop_cancelled();

  std::vector<Place> places_;
  uint32_t first_ = 0;
};

inline Result block_on(Thread& thread, WaitQueue& queue, Result how = kBlocked) {
  queue.add(thread);
  return how;
}

// True once `timeout` has passed since this call first asked. Otherwise the thread, if it now
// blocks, is woken at that time.
bool timed_out(Thread& thread, std::optional<Duration> timeout);
// For a call that has timed out on hidden input. False if it was not to wait at all.
bool wait_longer(Thread& thread, Duration timeout);

}  // namespace understudy::runtime
