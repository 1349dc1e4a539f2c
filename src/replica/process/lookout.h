// A thread that looks at something on the host twice a second, and seldom while the group rests.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

namespace understudy::replica {

class Lookout {
 public:
  // If `look` throws, its last figures stand.
  explicit Lookout(std::function<void()> look);

  // From one thread. Waking brings a look at once.
  void set_resting(bool rests);

 private:
  void wait(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any woken_;
  bool rests_ = false;
  std::jthread thread_;
};

}  // namespace understudy::replica
