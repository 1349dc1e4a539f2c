// How fast entries have lately come from a peer. Its path is at least that wide.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"

namespace understudy::log {

class Inflow {
 public:
  void add(uint64_t bytes, Instant now) {
    ++present_.messages;
    present_.bytes += bytes;
    present_.length = now - began_;
    if (present_.length < kPeriod) return;
    last_ = std::exchange(present_, {});
    began_ = now;
  }

  Duration usual_gap() const { return last_.length / last_.messages; }
  // Nothing if that would take longer than is measured.
  std::optional<Duration> time_for(uint64_t bytes) const {
    if (bytes >= last_.bytes || last_.length > 2 * kPeriod) return std::nullopt;
    return last_.length * bytes / last_.bytes;
  }

 private:
  static constexpr Duration kPeriod = 250ms;

  struct Period {
    Duration length = kPeriod;
    int64_t messages = 0;
    uint64_t bytes = 0;
  };

  Instant began_;
  Period present_;
  Period last_{.messages = 1};
};

}  // namespace understudy::log
