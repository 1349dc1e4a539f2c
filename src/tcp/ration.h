// Reopens clients' windows no faster than the log can store what comes through them.
//
// Input that waits for a disk is unacknowledged, so its wait is part of every round trip, and a
// client with a small congestion window pays for it many times over. Behind a shut window it waits
// at the client instead. Those that want more take equal parts, in turn.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"
#include "tcp/messages.h"

namespace understudy::tcp {

class Ration {
 public:
  // Whatever the rate, each connection gets that much so often.
  static constexpr size_t kLeastPart = 4 * kKiB;
  static constexpr Duration kRotation = 100ms;

  void set_rate(std::optional<uint64_t> bytes_a_second, Instant now) {
    earn(now);
    rate_ = bytes_a_second;
  }
  bool is_on() const { return rate_.has_value(); }
  // What a turn gives. A client that may still send as much has no need of one.
  size_t part() const {
    if (!rate_) return SIZE_MAX;
    return std::max(static_cast<size_t>(earned_in(kRotation)) / (line_.size() + 1), kLeastPart);
  }

  void line_up(StreamId id, Instant now) { line_.push_back({id, now}); }
  // Takes the next connection out of the line, if its turn has come. spend() must follow.
  std::optional<StreamId> take_turn(Instant now) {
    earn(now);
    if (deadline() > now) return std::nullopt;
    const StreamId id = line_.front().id;
    line_.pop_front();
    return id;
  }
  void spend(size_t bytes) { credit_ -= static_cast<double>(bytes); }

  Instant deadline() const {
    if (line_.empty()) return kNever;
    if (!rate_ || credit_ >= 0) return earned_at_;
    const auto to_earn = std::chrono::ceil<Duration>(1s * -credit_ / std::max<double>(*rate_, 1));
    return std::min(earned_at_ + to_earn, line_.front().since + kRotation);
  }

 private:
  struct Waiting {
    StreamId id = 0;
    Instant since;
  };

  double earned_in(std::chrono::duration<double> time) const {
    return static_cast<double>(rate_.value_or(0)) * time.count();
  }
  void earn(Instant now) {
    credit_ = std::clamp(credit_ + earned_in(now - std::exchange(earned_at_, now)),
                         -earned_in(kRotation) - kLeastPart, earned_in(kRotation / 4));
  }

  std::optional<uint64_t> rate_;
  double credit_ = 0;
  Instant earned_at_;
  std::deque<Waiting> line_;
};

}  // namespace understudy::tcp
