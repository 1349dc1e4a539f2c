// Work that one replica does and another may not, or not at the same point: guessing, prefetching,
// cutting, restoring, stepping. It may read replicated state, and must change none.
//
// Otherwise a replay leaves the log, perhaps long afterwards and on all three replicas at once. So
// each way in to that state checks, and the first run fails where the mistake is made.
#pragma once

#include <utility>

#include "base/error.h"

namespace understudy::runtime {

// Only for the carrier that has the turn.
class Aside {
 public:
  Aside() : was_under_way_(std::exchange(is_under_way_, true)) {}
  Aside(const Aside&) = delete;
  Aside& operator=(const Aside&) = delete;
  ~Aside() { is_under_way_ = was_under_way_; }

  static bool is_under_way() { return is_under_way_; }

 private:
  static inline bool is_under_way_ = false;

  bool was_under_way_;
};

// Precedes a change to the digest, the clocks, the randomness, the notices, the questions for the
// host, the objects, the scheduler, the warm set or the admissions.
inline void expect_replicated() {
  INVARIANT(!Aside::is_under_way());
}

}  // namespace understudy::runtime
