// The threads that write packets for all groups. Jobs wait in lanes, which take turns. A lane is
// served by one thread at a time, so its jobs keep their order.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace understudy::gateway {

// Destruction waits for all jobs.
class WriterPool {
 public:
  // Costs count small packets. Another thread is woken only for this much work.
  static constexpr size_t kWorthAThread = 8;

  class Lane;
  struct Job {
    std::shared_ptr<Lane> lane;
    size_t cost = 0;
    std::function<void()> run;  // It must not throw.
  };

  class Lane {
    friend WriterPool;
    std::deque<Job> jobs_;
    bool scheduled_ = false;
  };

  explicit WriterPool(unsigned threads);
  ~WriterPool();

  size_t size() const { return threads_.size(); }
  void submit(std::vector<Job> jobs);

 private:
  void run();
  void serve_one(std::unique_lock<std::mutex>& lock);
  bool enlist();

  std::mutex mutex_;
  std::condition_variable enlisted_;
  std::deque<Lane*> ready_;  // Their jobs keep them alive.
  size_t cost_ = 0;          // Of the jobs that wait or run.
  size_t awake_ = 0;         // With those that have been called.
  size_t calls_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace understudy::gateway
