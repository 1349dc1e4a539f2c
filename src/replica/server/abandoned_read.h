// A read that was overdue when its runtime was stopped. The next one may have nothing to read, and
// the disk is no better for that.
#pragma once

#include <utility>

#include "base/time.h"

namespace understudy::replica {

class AbandonedRead {
 public:
  void look(Duration overdue, Instant now) {
    latest_ = overdue > 0ns ? Wait{now - overdue, now + kMemory} : Wait();
  }
  void runtime_stopped() {
    if (latest_.until > abandoned_.until) abandoned_ = std::exchange(latest_, {});
  }
  void a_read_finished() { abandoned_ = {}; }

  Duration overdue(Instant now) const {
    return now < abandoned_.until ? now - abandoned_.since : 0ns;
  }

 private:
  static constexpr Duration kMemory = 10s;

  struct Wait {
    Instant since;
    Instant until;
  };

  Wait latest_;
  Wait abandoned_;
};

}  // namespace understudy::replica
