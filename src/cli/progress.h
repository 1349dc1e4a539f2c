// Keeps the user told of work that takes long.
#pragma once

#include <fmt/format.h>

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/estimate.h"
#include "cli/table.h"
#include "volume/stored.h"

namespace understudy::cli {

// Prints a line every few seconds, unless it is empty, until the result is destroyed.
[[nodiscard]] inline std::jthread tell_progress(std::function<std::string()> describe) {
  return std::jthread([describe = std::move(describe)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!never.wait_for(lock, stop, 5s, [&] { return stop.stop_requested(); })) {
      if (const std::string line = describe(); !line.empty()) fmt::print(stderr, "{}\n", line);
    }
  });
}

// Words for each look at a volume::Tally.
class CopyProgress {
 public:
  std::string describe(uint64_t files, uint64_t bytes, uint64_t whole_work) {
    const uint64_t work = volume::Tally::work_of(files, bytes);
    if (work < std::exchange(last_work_, work)) estimate_ = Estimate(work);
    return fmt::format("{} files, {}{}", files, format_bytes(bytes),
                       whole_work > work ? time_left(estimate_.left(work, whole_work)) : "");
  }

 private:
  uint64_t last_work_ = UINT64_MAX;
  Estimate estimate_;
};

}  // namespace understudy::cli
