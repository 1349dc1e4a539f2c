// Runs the slow half of each step on other threads, and then its sequel on the caller's, in the
// order of the calls. Only a few steps are under way at once.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <thread>
#include <vector>

namespace understudy::volume {

// Any call may run earlier sequels, which must not use the same pipeline, and throws what they or
// their work threw. Destruction waits for the work that has begun, and drops the rest.
class Pipeline {
 public:
  using Sequel = std::function<void()>;
  using Work = std::function<Sequel()>;

  // They mostly wait for the disk, so their number does not follow that of the processors.
  explicit Pipeline(size_t threads = 8) : most_threads_(threads) {}

  void add(Work work);
  // Follows all earlier steps.
  void then(Sequel sequel);
  void finish();

 private:
  struct Step {
    std::future<Sequel> outcome;
    std::vector<Sequel> followers;
  };

  void finish_oldest();
  std::packaged_task<Sequel()> next_task(const std::stop_token& stop);

  size_t most_threads_;
  std::deque<Step> steps_;
  std::mutex mutex_;
  std::condition_variable_any has_tasks_;
  std::deque<std::packaged_task<Sequel()>> tasks_;
  std::vector<std::jthread> threads_;
};

}  // namespace understudy::volume
