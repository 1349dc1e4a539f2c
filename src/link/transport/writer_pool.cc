#include "link/transport/writer_pool.h"

#include <sched.h>

namespace understudy::link {

unsigned usable_cores() {
  cpu_set_t usable;
  if (sched_getaffinity(0, sizeof usable, &usable) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&usable);
}

WriterPool::WriterPool(unsigned threads, const char* thread_name) {
  for (unsigned i = 0; i < threads; ++i) {
    threads_.emplace_back([this](const std::stop_token& stop) { run(stop); });
    pthread_setname_np(threads_.back().native_handle(), thread_name);
  }
}

void WriterPool::submit(std::vector<std::function<bool()>> jobs) {
  {
    const std::lock_guard lock(mutex_);
    for (auto& job : jobs) jobs_.push_back(std::move(job));
  }
  ready_.notify_one();
}

void WriterPool::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (ready_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
    std::function<bool()> job = std::move(jobs_.front());
    jobs_.pop_front();
    const bool others_wait = !jobs_.empty();
    lock.unlock();
    // Each writer wakes the next, so that the submitter pays for one wake-up only.
    if (others_wait) ready_.notify_one();
    if (!job()) job = nullptr;
    lock.lock();
    if (job) jobs_.push_back(std::move(job));
  }
}

}  // namespace understudy::link
