// Threads for writes that would keep a loop from its other work.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace understudy::link {

unsigned usable_cores();

// Jobs must neither block nor throw. One that returns true goes to the back of the queue for
// another turn. Destruction waits for all of them.
class WriterPool {
 public:
  WriterPool(unsigned threads, const char* thread_name);

  size_t size() const { return threads_.size(); }
  void submit(std::vector<std::function<bool()>> jobs);

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any ready_;
  std::deque<std::function<bool()>> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace understudy::link
