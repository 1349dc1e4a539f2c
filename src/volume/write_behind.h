// For filling stores in bulk: the disk takes one lot while the next is written.
#pragma once

#include <future>

#include "base/time.h"
#include "volume/store.h"

namespace understudy::volume {

// All calls throw what the disk did.
class WriteBehind {
 public:
  explicit WriteBehind(Stores& stores) : stores_(stores) {}
  ~WriteBehind() { is_stopping_ = true; }

  // Call it after each write. It waits if the disk is a whole lot behind.
  void keep_up() {
    uint64_t written = 0;
    for (const Part part : kParts) written += stores_[part].file().bytes_written();
    if (written - taken_ < kLot) return;
    taken_ = written;
    finish();
    is_stopping_ = false;
    writing_ = std::async(std::launch::async, [this] {
      for (const Part part : kParts) {
        stores_[part].file().write_back([this] { return is_stopping_.load(); });
      }
    });
  }

  // The same, but it never waits.
  void keep_busy() {
    if (!writing_.valid() || writing_.wait_for(0s) == std::future_status::ready) keep_up();
  }

  // Waits for one step at most.
  void stop() {
    is_stopping_ = true;
    finish();
  }

  void finish() {
    if (writing_.valid()) writing_.get();
  }

 private:
  static constexpr uint64_t kLot = 8 * kMiB;

  Stores& stores_;
  uint64_t taken_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::future<void> writing_;
};

}  // namespace understudy::volume
