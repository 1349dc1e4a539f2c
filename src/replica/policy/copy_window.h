// How many requests a copy of a checkpoint may have under way.
//
// The narrowest link on its way also carries the log. Requests beyond those that keep it busy only
// queue there, ahead of commits, and show as later answers. So the window grows while answers are
// prompt, and else shrinks. Below one request, the copy rests between them, but never stands still.
// Waits for the two disks do not count: see base/disk_turns.h.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::replica {

class CopyWindow {
 public:
  bool is_open() const { return asked_.empty() || static_cast<double>(asked_.size() + 1) <= size_; }
  void asked(Instant now) { asked_.push_back({now, asked_.empty()}); }

  // Answers come in order. The source has `held` this one for so long, as for its disk. Returns
  // when to go on, also so as to keep to `rate`, in bytes a second, unless that is zero.
  Instant answered(uint64_t bytes, Duration held, uint64_t rate, Instant now) {
    const Request request = asked_.front();
    asked_.pop_front();
    Instant go_on_at = now;
    if (bytes >= kLeastTimed && request.asked_at >= away_until_) {
      follow(std::max<Duration>(now - request.asked_at - held, 1ns), request.was_alone, now);
      const auto rest = std::chrono::duration_cast<Duration>(unqueued_ * (1 / size_ - 1));
      if (asked_.empty()) go_on_at += std::clamp<Duration>(rest, 0ns, kLongestRest);
    }
    if (rate != 0) {
      const Duration price = std::min<Duration>(Duration(1s) * bytes / rate, kLongestRest);
      paid_until_ = std::max(paid_until_, request.asked_at) + price;
      go_on_at = std::max(go_on_at, paid_until_);
    }
    was_away(now, go_on_at);
    return go_on_at;
  }

  // It could take no answer, as for its own disk. Those that came meanwhile only seem late.
  void was_away(Instant from, Instant until) {
    if (until - from > kQueue) away_until_ = std::max(away_until_, until);
  }

 private:
  // What a copy may add to each commit: about what a commit takes between zones.
  static constexpr Duration kQueue = 3ms;
  // It may add as much as the path wavers by itself, while that stays far below a noticed pause.
  static constexpr Duration kMostJitter = 40ms;
  // A queue of its own would hide that the path has become shorter, so it lets that drain.
  static constexpr Duration kDrainInterval = 5s;
  // Each answer has up to half a MiB. A far smaller one says nothing of those.
  static constexpr uint64_t kLeastTimed = 256 * kKiB;
  // The smallest leaves the log over nine tenths of a link.
  static constexpr double kSmallest = 1. / 16;
  static constexpr double kLargest = 16;
  // Nothing stops a copy while it rests.
  static constexpr Duration kLongestRest = 500ms;

  struct Request {
    Instant asked_at;
    bool was_alone = false;
  };

  void follow(Duration took, bool was_alone, Instant now) {
    const auto alone = was_alone ? std::optional(took) : std::nullopt;
    if (const auto before = std::exchange(last_alone_, alone); before && alone) {
      // Only rises count, since its own queue may still be draining. If delays are spread evenly,
      // the mean rise is a sixth of their range.
      jitter_ += (6 * std::max<Duration>(took - *before, 0ns) - jitter_) / 16;
      jitter_ = std::min(jitter_, kMostJitter);
    }
    unqueued_ = std::min(unqueued_, took);
    const double per_round_trip = std::max(size_, 1.0);
    const Duration queued = took - unqueued_ - jitter_;
    drain_at_ = std::min(drain_at_, now + kDrainInterval);
    if (now >= drain_at_) {
      drain_at_ = kNever;
      size_ = std::min(size_, per_round_trip / 2);
    } else if (queued <= kQueue) {
      size_ += size_ < 1 ? size_ / 16 : 1 / size_;
    } else if (size_ > kSmallest) {
      size_ -= size_ * to_milliseconds(queued - kQueue) / to_milliseconds(took) / per_round_trip;
    } else {  // No fewer requests would cure it, so the path has become longer.
      unqueued_ = took - jitter_;
      size_ = 1;
      drain_at_ = kNever;
    }
    size_ = std::clamp(size_, kSmallest, kLargest);
  }

  std::deque<Request> asked_;
  double size_ = 1;
  Duration unqueued_ = Duration::max();  // What an answer takes at best.
  Duration jitter_{};  // Among answers that were alone, so fewer requests would not cure it.
  std::optional<Duration> last_alone_;
  Instant drain_at_ = kNever;
  Instant paid_until_;
  Instant away_until_;
};

}  // namespace understudy::replica
