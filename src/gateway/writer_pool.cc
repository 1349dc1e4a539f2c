#include "gateway/writer_pool.h"

#include <utility>

#include "base/error.h"

namespace understudy::gateway {

WriterPool::WriterPool(unsigned threads) {
  for (unsigned i = 0; i < threads; ++i) {
    threads_.emplace_back([this] { run(); });
    pthread_setname_np(threads_.back().native_handle(), "tun-writer");
  }
}

WriterPool::~WriterPool() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  enlisted_.notify_all();
}

void WriterPool::submit(std::vector<Job> jobs) {
  INVARIANT(size() > 0);
  std::unique_lock lock(mutex_);
  for (Job& job : jobs) {
    INVARIANT(job.cost > 0);
    Lane& lane = *job.lane;
    cost_ += job.cost;
    lane.jobs_.push_back(std::move(job));
    if (!std::exchange(lane.scheduled_, true)) ready_.push_back(&lane);
  }
  const bool wake = enlist();
  lock.unlock();
  if (wake) enlisted_.notify_one();
}

// Each writer wakes the next, so that the submitter pays for one wake-up at most.
bool WriterPool::enlist() {
  if (ready_.size() <= calls_ || awake_ == size() || cost_ <= awake_ * kWorthAThread) return false;
  ++awake_;
  ++calls_;
  return true;
}

void WriterPool::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    enlisted_.wait(lock, [this] { return calls_ > 0 || stopping_; });
    if (calls_ == 0) return;
    --calls_;
    while (!ready_.empty()) serve_one(lock);
    --awake_;
  }
}

void WriterPool::serve_one(std::unique_lock<std::mutex>& lock) {
  Lane& lane = *ready_.front();
  ready_.pop_front();
  Job job = std::move(lane.jobs_.front());
  lane.jobs_.pop_front();
  const bool wake = !stopping_ && enlist();
  lock.unlock();
  if (wake) enlisted_.notify_one();
  std::exchange(job.run, nullptr)();
  lock.lock();
  cost_ -= job.cost;
  lane.scheduled_ = !lane.jobs_.empty();
  if (lane.scheduled_) ready_.push_back(&lane);
}

}  // namespace understudy::gateway
