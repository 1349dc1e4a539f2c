// How many bytes of entries may wait for the server, going by how fast it has run them lately.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"
#include "replica/policy/lag_meter.h"

namespace understudy::replica {

class BacklogLimit {
 public:
  void ran(uint64_t bytes, Instant now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(ran_at_, now);
    recent_bytes_ = recent_bytes_ * std::exp(-elapsed / kTime) + static_cast<double>(bytes);
  }

  uint64_t bytes() const { return std::clamp<uint64_t>(recent_bytes_, kLeast, kMost); }
  // Whether the server would run the least backlog in kLongestLag. A slower one can be seconds
  // behind a burst before its lag shows that.
  bool server_is_quick() const { return recent_bytes_ >= kLeast * (kTime / kLongestLag); }

 private:
  // Input stops altogether at a backlog that takes this long to run, kept between these sizes. A
  // window of entries that are not yet committed must still fit behind it.
  static constexpr Duration kTime = 2 * kLongestLag;
  static constexpr uint64_t kLeast = 16 * kMiB;
  static constexpr uint64_t kMost = 80 * kMiB;

  double recent_bytes_ = 0;  // Weighed by age.
  Instant ran_at_;
};

}  // namespace understudy::replica
