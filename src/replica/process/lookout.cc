#include "replica/process/lookout.h"

#include "base/time.h"

namespace understudy::replica {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kIntervalAtRest = 5s;

}  // namespace

Lookout::Lookout(std::function<void()> look)
    : thread_([this, look = std::move(look)](const std::stop_token& stop) {
        for (wait(stop); !stop.stop_requested(); wait(stop)) {
          try {
            look();
          } catch (const std::exception&) {
            // The log and the volume report a disk that fails.
          }
        }
      }) {}

void Lookout::set_resting(bool rests) {
  if (rests == rests_) return;
  const std::lock_guard lock(mutex_);
  rests_ = rests;
  woken_.notify_one();
}

void Lookout::wait(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  woken_.wait_for(lock, stop, rests_ ? kIntervalAtRest : kInterval,
                  [this, rested = rests_] { return rested && !rests_; });
}

}  // namespace understudy::replica
