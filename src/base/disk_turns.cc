#include "base/disk_turns.h"

#include <array>
#include <mutex>
#include <thread>

namespace understudy {
namespace {

static_assert(LogWait::is_always_lock_free);

std::atomic<const LogWait*> log_wait = nullptr;

std::mutex mutex;  // For the paces.

DiskPace& pace_of(Urgency urgency) {
  static std::array paces{DiskPace(Urgency::kSpare), DiskPace(Urgency::kRoutine),
                          DiskPace(Urgency::kHurried)};
  return paces.at(static_cast<size_t>(urgency));
}

uint64_t await_turn(Urgency urgency, uint64_t least, uint64_t most) {
  while (const LogWait* const wait = log_wait) {
    std::unique_lock lock(mutex);
    DiskPace& pace = pace_of(urgency);
    if (const uint64_t bytes = pace.take(least, most, *wait, Clock::now()); bytes > 0) return bytes;
    const Instant due = pace.due();
    lock.unlock();
    std::this_thread::sleep_until(due);
  }
  return most;
}

}  // namespace

void take_turns_with_log(const LogWait* wait) {
  log_wait = wait;
}

DiskTurn::DiskTurn(Urgency urgency, uint64_t least, uint64_t most)
    : urgency_(urgency), bytes_(await_turn(urgency, least, most)), began_(Clock::now()) {}

DiskTurn::~DiskTurn() {
  const Duration took = Clock::now() - began_;
  const std::lock_guard lock(mutex);
  pace_of(urgency_).finished(bytes_, took);
}

}  // namespace understudy
