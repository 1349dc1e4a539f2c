#include "volume/pipeline.h"

namespace understudy::volume {
namespace {

// Each may hold a few MiB, and an open directory. So may each follower.
constexpr size_t kMostSteps = 16;
constexpr size_t kMostFollowers = 8;

}  // namespace

void Pipeline::add(Work work) {
  if (steps_.size() == kMostSteps) finish_oldest();
  if (threads_.size() < most_threads_) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      for (std::packaged_task<Sequel()> task; (task = next_task(stop)).valid(); task = {}) task();
    });
  }
  std::unique_lock lock(mutex_);
  steps_.push_back({tasks_.emplace_back(std::move(work)).get_future()});
  lock.unlock();
  has_tasks_.notify_one();
}

void Pipeline::then(Sequel sequel) {
  if (!steps_.empty() && steps_.back().followers.size() == kMostFollowers) finish();
  if (steps_.empty()) return sequel();
  steps_.back().followers.push_back(std::move(sequel));
}

void Pipeline::finish() {
  while (!steps_.empty()) finish_oldest();
}

void Pipeline::finish_oldest() {
  Step step = std::move(steps_.front());
  steps_.pop_front();
  step.outcome.get()();
  for (const Sequel& follower : step.followers) follower();
}

std::packaged_task<Pipeline::Sequel()> Pipeline::next_task(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  has_tasks_.wait(lock, stop, [this] { return !tasks_.empty(); });
  if (stop.stop_requested()) return {};
  std::packaged_task<Sequel()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace understudy::volume
