// Whether one direction of a link keeps waiting for its path. That is no fault by itself, since a
// load may fill any path. So it also gives the rate, for another path to be measured against.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/time.h"
#include "link/transport/delivery.h"

namespace understudy::link {

class ChokeMeter {
 public:
  static constexpr Duration kInterval = 20ms;

  Instant next_sample() const {
    return samples_.empty() ? Instant::min() : samples_.back().at + kInterval;
  }

  void sample(Delivery delivery, Instant now) {
    if (!samples_.empty()) {
      const Duration step = std::min(now - samples_.back().at, kLongestStep);
      waited_ = std::clamp<Duration>(waited_ + (delivery.waits_for_path ? step : -kRelief * step),
                                     0ns, kPatience + kLongestStep);
      if (delivery.bytes < samples_.back().bytes) samples_.clear();
    }
    samples_.push_back({now, delivery.bytes});
    const Duration window = waited_ < kPatience ? kFirstWindow : kLongestWindow;
    while (samples_.size() > 2 && now - samples_[1].at >= window) samples_.pop_front();
  }

  // In bytes a second, while it is choked.
  std::optional<uint64_t> rate() const {
    const Duration span = samples_.empty() ? 0ns : samples_.back().at - samples_.front().at;
    if (waited_ < kPatience || span < 1ms) return std::nullopt;
    return (samples_.back().bytes - samples_.front().bytes) * 1000 / (span / 1ms);
  }

 private:
  // Longer than TCP takes over one loss.
  static constexpr Duration kPatience = 350ms;
  // The rate must leave out what came before the trouble.
  static constexpr Duration kFirstWindow = 250ms;
  static constexpr Duration kLongestWindow = 600ms;
  // A freeze of this machine says nothing of its paths.
  static constexpr Duration kLongestStep = 100ms;
  static constexpr int kRelief = 3;

  struct Sample {
    Instant at;
    uint64_t bytes;
  };

  std::deque<Sample> samples_;
  Duration waited_{};
};

}  // namespace understudy::link
