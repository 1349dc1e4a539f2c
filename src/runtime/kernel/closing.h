// The closing of any number of files at once, as at an exit or a kill. No thread runs meanwhile.
//
// Every way out of a stall ends in one, so its work must never be the product of the files and of
// those who hear of them. See journal/bugs/slow-exit-keeps-the-group-down.md.
#pragma once

#include <array>
#include <cstdint>
#include <set>

namespace understudy::runtime {

class Closing {
 public:
  Closing() { ++depth_; }
  Closing(const Closing&) = delete;
  Closing& operator=(const Closing&) = delete;
  ~Closing() {
    if (--depth_ != 0) return;
    told_.clear();
    watchers_told_ = 0;
  }

  // Whether this closing has come to those events before. The subject is an object's id, or else
  // an inode and its device.
  static bool repeats(uint32_t events, uint64_t subject, uint64_t device = UINT64_MAX) {
    return depth_ != 0 && !told_.insert({events, subject, device}).second;
  }
  // Counts that many more. Beyond a bound, they are to hear only that they have missed events.
  static bool may_tell_watchers(uint64_t count) {
    return depth_ == 0 || (watchers_told_ += count) <= kMostWatchersTold;
  }

 private:
  static constexpr uint64_t kMostWatchersTold = 1 << 20;

  static inline int depth_ = 0;
  static inline uint64_t watchers_told_ = 0;
  static inline auto& told_ = *new std::set<std::array<uint64_t, 3>>;
};

}  // namespace understudy::runtime
