// Keeps the user told of work that takes long.
#pragma once

#include <fmt/format.h>

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/time.h"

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

}  // namespace understudy::cli
