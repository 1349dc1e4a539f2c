// How much longer some work will take, if it keeps its pace.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <optional>

#include "base/time.h"

namespace understudy {

class Estimate {
 public:
  explicit Estimate(uint64_t done = 0, Instant now = Clock::now()) : first_(done), start_(now) {}

  // In seconds. Nothing until there is a pace to go by.
  std::optional<double> left(uint64_t done, uint64_t whole, Instant now = Clock::now()) const {
    if (done <= first_ || now - start_ < 1s) return std::nullopt;
    return std::ceil(to_milliseconds(now - start_) / 1000 *
                     static_cast<double>(whole - std::min(whole, done)) /
                     static_cast<double>(done - first_));
  }

 private:
  uint64_t first_;
  Instant start_;
};

// Such as "about 3 min".
inline std::string roughly(double seconds) {
  if (seconds < 90) return fmt::format("about {:.0f} s", seconds);
  if (seconds < 90 * 60) return fmt::format("about {:.0f} min", seconds / 60);
  return fmt::format("about {:.1f} h", seconds / 3600);
}

// For the end of a line of progress.
inline std::string time_left(std::optional<double> seconds) {
  return seconds ? fmt::format("; {} left", roughly(*seconds)) : "";
}

}  // namespace understudy
