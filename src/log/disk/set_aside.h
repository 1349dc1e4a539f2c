// Looks after the logs that were set aside, from a thread of its own: reads them again while the
// replica is getting nowhere, and deletes them once it has caught up.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "log/disk/segment_log.h"

namespace understudy::log {

class SetAsideKeeper {
 public:
  // `worth_reopening` is called on that thread.
  SetAsideKeeper(Path folder, const SegmentLog& log, std::function<void()> worth_reopening);

  // The open log durably holds all that the replica may ever have promised.
  void caught_up();

 private:
  void run(const std::stop_token& stop);
  bool has_caught_up_within(Duration time, const std::stop_token& stop);

  const Path folder_;
  const SegmentLog& log_;
  const std::function<void()> worth_reopening_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool caught_up_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace understudy::log
