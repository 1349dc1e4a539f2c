// What the entries that come from a peer show of its path, and of its habits.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace understudy::log {

class Inflow {
 public:
  void add(uint64_t bytes, Instant now) {
    if (now >= began_ + kPeriod) {
      usual_gap_ = (now - std::exchange(began_, now)) / std::exchange(messages_, 0);
      bytes_ = 0;  // This message may have been on its way for any time.
    } else {
      bytes_ += static_cast<int64_t>(bytes);
    }
    ++messages_;
    most_bytes_ = std::max(most_bytes_, bytes_);
  }

  Duration usual_gap() const { return usual_gap_; }
  // At the highest rate that the path has proved.
  Duration time_for(uint64_t bytes) const {
    return kPeriod * static_cast<int64_t>(bytes) / most_bytes_;
  }

 private:
  static constexpr Duration kPeriod = 50ms;

  Instant began_;
  int64_t messages_ = 1;
  int64_t bytes_ = 0;
  int64_t most_bytes_ = 1;
  Duration usual_gap_ = kPeriod;
};

}  // namespace understudy::log
