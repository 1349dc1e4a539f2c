#include "gateway/idle_acks.h"

#include <algorithm>
#include <utility>

namespace understudy::gateway {
namespace {

// Less than a first congestion window, and than the primary thinks worth logging at once.
constexpr size_t kShortReply = 8 * kKiB;

}  // namespace

void IdleAcks::note_reply(const tcp::Segment& segment) {
  if (segment.length() == 0) return;
  Reply& reply = replies_[flow_of(segment.destination, segment.source) % kFlows];
  const bool plain = segment.length() == segment.payload.size() &&
                     (reply.bytes == 0 || segment.sequence == reply.end);
  const size_t bytes = plain ? reply.bytes + segment.payload.size() : UINT16_MAX;
  reply = {segment.sequence + segment.length(),
           static_cast<uint16_t>(std::min<size_t>(bytes, UINT16_MAX)), segment.has(tcp::kPsh)};
}

bool IdleAcks::is_idle(const tcp::Segment& segment, Flow flow) {
  const Reply reply = std::exchange(replies_[flow % kFlows], {});
  return segment.flags == tcp::kAck && segment.payload.empty() && segment.sack_count == 0 &&
         reply.complete && reply.bytes <= kShortReply && segment.acknowledgment == reply.end;
}

}  // namespace understudy::gateway
