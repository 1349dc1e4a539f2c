// What a leader does for the connections and datagrams that the server itself begins. A dial is no
// Connection until its answer is committed, since a control block needs the peer's numbers.
#pragma once

#include <map>
#include <set>

#include "tcp/table.h"
#include "tcp/ways.h"

namespace understudy::tcp {

// Sends each dial's SYN until it is answered, and judges the answers (RFC 9293, 3.10.7.3).
class Dialer {
 public:
  using Send = std::function<void(const Segment&, Route)>;

  Dialer(Context& context, Ways& ways, Send send)
      : context_(context), ways_(ways), send_(std::move(send)) {}

  void add(const action::Dial& dial, Instant now);
  // Its outcome is not logged, and its answer is reset.
  void probe(const Flow& flow, uint32_t isn, Instant now);
  Reach reach_of(const IpEndpoint& peer) const {
    return reach_.contains(peer) ? reach_.at(peer) : Reach::kSilent;
  }
  void remove(const FlowKey& flow);
  bool contains(const FlowKey& flow) const { return attempts_.contains(flow); }

  // For a flow that it contains. The caller is to log the result.
  std::optional<event::Connected> receive(const Segment& segment, Delivery delivery, Instant now);
  bool receive(const Unreachable& report, Instant now);

  void run_timers(Instant now);
  Instant deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }

 private:
  struct Attempt {
    action::Dial dial;
    Instant began;  // As if no time had been excused before.
    Instant due;
    Instant sent_at;
    size_t syns = 0;
    size_t dead_ends = 0;
    bool is_probe = false;
  };

  void schedule(Attempt& attempt, Instant due);
  void fail(const Attempt& attempt, Failure why, Instant now);
  Segment syn_of(const action::Dial& dial) const;

  Context& context_;
  Ways& ways_;
  Send send_;
  std::map<FlowKey, Attempt> attempts_;
  std::set<std::pair<Instant, FlowKey>> timers_;
  std::map<IpEndpoint, Reach> reach_;
};

// Sends the server's datagrams and logs the answers. It logs what it has sent only a little later,
// so that the next leader repeats what may have died with this one.
class Courier {
 public:
  Courier(Context& context, Ways& ways) : context_(context), ways_(ways) {}

  bool receive(const Datagram& datagram, Instant now);
  bool receive(const Unreachable& report, Instant now);
  void transmit(const Stack::Outlet& outlet, Instant now);
  void run_timers(Instant now);
  void on_events_taken() { pending_ = 0; }
  Instant deadline() const;

 private:
  bool admits(const Flow& flow, size_t size);

  Context& context_;
  Ways& ways_;
  uint64_t sent_ = 0;
  bool route_is_full_ = false;
  uint64_t to_log_ = 0;
  Instant log_at_ = kNever;
  size_t pending_ = 0;  // Of the answers that wait for the log.
};

}  // namespace understudy::tcp
