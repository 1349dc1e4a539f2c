#include "volume/right_of_way.h"

#include <thread>

namespace understudy::volume {
namespace {

static_assert(LogWait::is_always_lock_free);

// The replica may be frozen.
constexpr Duration kLongestWait = 250ms;
constexpr Duration kLookAgain = 500us;

std::atomic<const LogWait*> log_wait = nullptr;

}  // namespace

void give_right_of_way(const LogWait& wait) {
  log_wait = &wait;
}

// Later writes do not count, or a log that is never idle would stop the volume.
bool let_the_log_pass(Duration late) {
  const auto waits_since_before = [](Instant limit) {
    const Instant since = log_wait != nullptr ? log_wait.load()->load() : Instant();
    return since != Instant() && since < limit;
  };
  const Instant began = Clock::now();
  if (!waits_since_before(began - late)) return false;
  while (waits_since_before(began) && Clock::now() < began + kLongestWait) {
    std::this_thread::sleep_for(kLookAgain);
  }
  return true;
}

}  // namespace understudy::volume
