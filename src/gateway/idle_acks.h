// Picks out the acknowledgments that nobody is waiting for, which may therefore wait for company.
//
// A primary sets PSH only on the segment that ends a connection's output. So the first plain
// acknowledgment of a short reply that ended so frees no window that is needed, and reports no
// loss. Any other may do either. These are hints: flows that share one merely lose the saving.
#pragma once

#include <vector>

#include "gateway/flow.h"

namespace understudy::gateway {

class IdleAcks {
 public:
  void note_reply(const tcp::Segment& reply);
  // Call it for each of the clients' segments.
  bool is_idle(const tcp::Segment& segment, Flow flow);

 private:
  // What a flow was sent since its client's last segment.
  struct Reply {
    uint32_t end = 0;
    uint16_t bytes = 0;  // Saturates, also for anything but data in order.
    bool complete = false;
  };

  static constexpr size_t kFlows = 4096;

  std::vector<Reply> replies_ = std::vector<Reply>(kFlows);
};

}  // namespace understudy::gateway
