// Tells clients that we have ended their connections, until they show that they know. Nobody
// acknowledges a reset, and a client that only listens would never ask.
//
// So a probe follows each. A client that has taken the reset answers that with one of its own. One
// that is beyond its last logged acknowledgment ignores ours (RFC 5961, 3.2), but its answer then
// draws a reset with the right number.
#pragma once

#include <map>
#include <set>

#include "tcp/table.h"

namespace understudy::tcp {

class Farewells {
 public:
  static constexpr unsigned kMostTries = 8;  // Over two minutes.
  // Returns false if there is no more need. `tries` is how often that client has been told.
  using Tell = std::function<bool(const Table::Abandoned&, unsigned tries)>;

  explicit Farewells(Tell tell) : tell_(std::move(tell)) {}

  void add(const Table::Abandoned& abandoned, unsigned tries, Instant now) {
    const FlowKey flow = flow_key(abandoned.handshake);
    remove(flow);
    // Those that come one by one are bounded here, and the others by the table.
    if (tries > 0 && pending_.size() >= Table::kMostAbandoned) return;
    schedule(pending_[flow] = {abandoned, tries}, now);
  }

  std::optional<StreamId> remove(const FlowKey& flow) {
    const auto gone = pending_.extract(flow);
    if (!gone) return std::nullopt;
    timers_.erase({gone.mapped().due, flow});
    return gone.mapped().abandoned.id;
  }

  void run_timers(Instant now) {
    if (deadline() > now) return;
    for (size_t i = 0; i < kPerMillisecond && deadline() <= now; ++i) {
      const FlowKey flow = timers_.extract(timers_.begin()).value().second;
      Pending& next = pending_.at(flow);
      if (tell_(next.abandoned, next.tries) && ++next.tries < kMostTries) {
        schedule(next, now);
      } else {
        pending_.erase(flow);
      }
    }
    resumes_at_ = now + 1ms;
  }

  Instant deadline() const {
    return timers_.empty() ? kNever : std::max(timers_.begin()->first, resumes_at_);
  }

 private:
  static constexpr size_t kPerMillisecond = 64;

  struct Pending {
    Table::Abandoned abandoned;
    unsigned tries = 0;
    Instant due;
  };

  void schedule(Pending& pending, Instant now) {
    pending.due = now + 1s * ((1 << pending.tries) / 2);
    timers_.emplace(pending.due, flow_key(pending.abandoned.handshake));
  }

  Tell tell_;
  std::map<FlowKey, Pending> pending_;
  std::set<std::pair<Instant, FlowKey>> timers_;
  Instant resumes_at_ = Instant::min();
};

}  // namespace understudy::tcp
