// How many requests a copy of a checkpoint may have under way.
//
// The narrowest place on its way, be that the source's disk or any link, also carries the log.
// Requests beyond those that keep it busy only queue there, ahead of commits, and show as later
// answers. So the window grows while answers are prompt, and else shrinks. It needs no word from
// the source, and a copy never stands still.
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
  size_t size() const { return is_probing_ ? 1 : static_cast<size_t>(size_); }
  bool is_open() const { return asked_.size() < size(); }
  void asked(Instant now) { asked_.push_back({now, asked_.empty()}); }

  // Answers come in order. Returns when to go on so as to keep to `rate`, in bytes a second, unless
  // that is zero.
  Instant answered(uint64_t bytes, uint64_t rate, Instant now) {
    const Request request = asked_.front();
    asked_.pop_front();
    if (bytes >= kLeastTimed && request.asked_at >= paused_until_) follow(request, now);
    if (rate == 0) return now;
    const Duration price = Duration(1s) * bytes / std::max(rate, kLeastRate);
    paid_until_ = std::max(paid_until_, request.asked_at) + price;
    if (paid_until_ > now) paused_until_ = paid_until_;
    return paid_until_;
  }

 private:
  // What a copy may add to each commit: about what a commit takes between zones.
  static constexpr Duration kQueue = 3ms;
  // It may add as much as the path wavers by itself, while that stays far below a noticed pause.
  static constexpr Duration kMostJitter = 40ms;
  // The path may become longer. So, as in BBR, it lets the queue drain now and then to time it.
  static constexpr Duration kProbeInterval = 5s;
  static constexpr Duration kProbe = 100ms;
  // Each answer has up to half a MiB. A far smaller one says nothing of those.
  static constexpr uint64_t kLeastTimed = 256 * kKiB;
  static constexpr double kLargest = 16;
  // Nothing stops a copy while it waits, so no wait is longer than about half a second.
  static constexpr uint64_t kLeastRate = 1'000'000;

  struct Request {
    Instant asked_at;
    bool was_alone = false;
  };

  // As in TCP Vegas, it moves by one request in each round trip. Where one answer takes longer than
  // kQueue, less than one may wait.
  void follow(const Request& request, Instant now) {
    const Duration took = now - request.asked_at;
    unqueued_ = std::min(unqueued_, took);
    const auto alone = request.was_alone ? std::optional(took) : std::nullopt;
    if (const auto before = std::exchange(last_alone_, alone); before && alone) {
      // Only rises count, since its own queue may still be draining. If delays are spread evenly,
      // the mean rise is a sixth of their range.
      jitter_ += (6 * std::max<Duration>(took - *before, 0ns) - jitter_) / 16;
      jitter_ = std::min(jitter_, kMostJitter);
    }
    probe_at_ = std::min(probe_at_, now + kProbeInterval);
    is_probing_ = now >= probe_at_;
    if (is_probing_ && (!request.was_alone || now < probe_at_ + std::max(kProbe, 4 * took))) return;
    if (std::exchange(is_probing_, false)) {
      unqueued_ = std::max(unqueued_, took - jitter_);
      probe_at_ = kNever;
    }
    const Duration queued = took - unqueued_ - jitter_;
    const bool is_prompt = queued <= kQueue || queued * size_ < took / 2;
    size_ = std::clamp(size_ + (is_prompt ? 1 : -1) / size_, 1.0, kLargest);
  }

  std::deque<Request> asked_;
  double size_ = 1;
  Duration unqueued_ = Duration::max();  // What an answer takes at best.
  Duration jitter_{};  // Among answers that were alone, so fewer requests would not cure it.
  std::optional<Duration> last_alone_;
  Instant probe_at_ = kNever;
  bool is_probing_ = false;
  Instant paid_until_;
  Instant paused_until_;  // Answers that came meanwhile only seem late.
};

}  // namespace understudy::replica
