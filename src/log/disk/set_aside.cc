#include "log/disk/set_aside.h"

#include "base/report.h"
#include "log/disk/salvage.h"

namespace understudy::log {
namespace {

constexpr Duration kShortestRest = 1s;
constexpr int kRestFactor = 4;

}  // namespace

SetAsideKeeper::SetAsideKeeper(Path folder, const SegmentLog& log,
                               std::function<void()> worth_reopening)
    : folder_(std::move(folder)), log_(log), worth_reopening_(std::move(worth_reopening)) {}

void SetAsideKeeper::caught_up() {
  const std::lock_guard lock(mutex_);
  caught_up_ = true;
  changed_.notify_one();
}

bool SetAsideKeeper::has_caught_up_within(Duration time, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, stop, time, [this] { return caught_up_; });
}

void SetAsideKeeper::run(const std::stop_token& stop) {
  Duration rest = kShortestRest;
  for (Extent before = log_.extent(); !has_caught_up_within(rest, stop);) {
    if (stop.stop_requested()) return;
    const Extent open = log_.extent();
    if (std::exchange(before, open).last != open.last) continue;
    const Instant began = Clock::now();
    try {
      if (would_gain_by_reopening(folder_, open)) return worth_reopening_();
    } catch (const std::exception&) {
      // The disk is still failing.
    }
    rest = std::max(kShortestRest, kRestFactor * (Clock::now() - began));
  }
  try {
    for (const Path& kept : logs_set_aside(folder_)) std::filesystem::remove_all(kept);
  } catch (const std::exception& error) {
    report_warning("cannot delete a damaged log that is no longer needed: {}", error.what());
  }
}

}  // namespace understudy::log
