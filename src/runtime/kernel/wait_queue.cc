#include "runtime/kernel/wait_queue.h"

#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "tcp/stages.h"

namespace understudy::runtime {

Thread* WaitQueue::waiter_at(const Place& place) {
  Thread* thread = find_thread(place.tid);
  return thread && thread->ticket == place.ticket ? thread : nullptr;
}

void WaitQueue::drop_cancelled() {
  places_.erase(places_.begin(), places_.begin() + std::exchange(first_, 0));
  std::erase_if(places_, [](const Place& place) { return !waiter_at(place); });
}

void WaitQueue::add(Thread& thread) {
  if (places_.size() == places_.capacity()) {
    drop_cancelled();
    places_.reserve(2 * places_.size());
  }
  places_.push_back({thread.tid, thread.ticket});
}

void WaitQueue::prefetch_waiter() const {
  if (first_ < places_.size()) tcp::prefetch_bytes(find_thread(places_[first_].tid), 2 * tcp::kCacheLine);
}

bool WaitQueue::wake_one() {
  bool woke = false;
  while (!woke && first_ < places_.size()) {
    Thread* thread = waiter_at(places_[first_++]);
    woke = thread && thread->blocked;
    if (woke) wake(*thread);
  }
  if (first_ == places_.size()) {
    places_.clear();
    first_ = 0;
  }
  return woke;
}

}  // namespace understudy::runtime
