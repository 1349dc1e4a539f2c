// How many requests a copy of a checkpoint may have under way.
//
// The narrowest place on its way, be that the source's disk or any link, also carries the log.
// Requests beyond those that keep it busy only queue there, ahead of commits, and show as later
// answers. So the window grows while answers are prompt, and else shrinks. It needs no word from
// the source, and a copy never stands still.
#pragma once

#include <algorithm>
#include <deque>

#include "base/bytes.h"
#include "base/time.h"

namespace understudy::replica {

class CopyWindow {
 public:
  size_t size() const { return size_; }
  bool is_open() const { return asked_.size() < size_; }
  void asked(Instant now) { asked_.push_back({now, asked_.empty()}); }

  // Answers come in order. Returns when to go on so as to keep to `rate`, in bytes a second, unless
  // that is zero.
  Instant answered(uint64_t bytes, uint64_t rate, Instant now) {
    const auto [asked_at, was_alone] = asked_.front();
    asked_.pop_front();
    if (bytes >= kLeastTimed) {
      const Duration took = now - asked_at;
      unqueued_ = was_alone ? took : std::min(unqueued_, took);
      size_ = std::clamp<size_t>(took <= unqueued_ + kQueue ? size_ + 1 : size_ - 1, 1, kLargest);
    }
    if (rate == 0) return now;
    paid_until_ =
        std::max(paid_until_, asked_at) + Duration(1s) * bytes / std::max(rate, kLeastRate);
    return paid_until_;
  }

 private:
  // What a copy may add to each commit: about what a commit takes between zones.
  static constexpr Duration kQueue = 3ms;
  // Each answer has up to half a MiB. A far smaller one says nothing of those.
  static constexpr uint64_t kLeastTimed = 256 * kKiB;
  static constexpr size_t kLargest = 16;
  // Nothing stops a copy while it waits, so no wait is longer than about half a second.
  static constexpr uint64_t kLeastRate = 1'000'000;

  struct Request {
    Instant asked_at;
    bool was_alone = false;
  };

  std::deque<Request> asked_;
  size_t size_ = 1;
  Duration unqueued_ = Duration::max();  // What an answer takes behind no other.
  Instant paid_until_;
};

}  // namespace understudy::replica
