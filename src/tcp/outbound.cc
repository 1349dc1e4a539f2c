#include "tcp/outbound.h"

#include "tcp/negotiation.h"

namespace understudy::tcp {
namespace {

constexpr Duration kLongestDial = 127s;  // As on Linux.
constexpr Duration kLongestProbe = 5s;
constexpr Duration kShortestSynInterval = 1s;
constexpr Duration kLongestSynInterval = 16s;

// By then a datagram has almost surely left this machine.
constexpr Duration kTimeToLeave = 20ms;
// UDP has no window, so what one entry takes is bounded, or a peer could crowd out the clients.
constexpr size_t kMostPendingAnswers = 256 * kKiB;
constexpr size_t kAnswerOverhead = 32;

Failure failure_of(const Unreachable& report) {
  constexpr std::array kFailures{Failure::kNoNetwork, Failure::kNoHost, Failure::kRefused};
  return kFailures.at(static_cast<size_t>(report.what));
}

}  // namespace

void Dialer::add(const action::Dial& dial, Instant now) {
  remove(flow_key(dial.flow));
  schedule(attempts_[flow_key(dial.flow)] = {dial, now - context_.excused_everywhere}, now);
}

void Dialer::probe(const Flow& flow, uint32_t isn, Instant now) {
  add({flow, isn, kLongestProbe / 1ms}, now);
  attempts_.at(flow_key(flow)).is_probe = true;
  reach_.erase(flow.peer);
}

void Dialer::remove(const FlowKey& flow) {
  if (const auto attempt = attempts_.extract(flow)) timers_.erase({attempt.mapped().due, flow});
}

void Dialer::schedule(Attempt& attempt, Instant due) {
  const FlowKey flow = flow_key(attempt.dial.flow);
  timers_.erase({std::exchange(attempt.due, due), flow});
  timers_.emplace(due, flow);
}

void Dialer::fail(const Attempt& attempt, Failure why, Instant now) {
  if (!attempt.is_probe) {
    context_.events.add({0, event::DialFailed{attempt.dial.flow, attempt.dial.isn, why}}, now);
  } else if (why != Failure::kTimedOut) {
    reach_[attempt.dial.flow.peer] =
        why == Failure::kRefused ? Reach::kClosed : Reach::kUnreachable;
  }
  remove(flow_key(attempt.dial.flow));
}

std::optional<event::Connected> Dialer::receive(const Segment& segment, Delivery delivery,
                                                Instant now) {
  Attempt& attempt = attempts_.at(flow_key(segment));
  if (!segment.has(kAck)) return {};
  if (segment.acknowledgment != to_wire(attempt.dial.isn, 0)) {
    // The peer still has an earlier connection on these ports.
    if (!segment.has(kRst) && !delivery.redelivered) send_(reset_for(segment), delivery.route);
    return {};
  }
  // A gateway may have held it for longer than the peer remembers it, so ask again.
  if (delivery.redelivered) {
    if (now - attempt.sent_at >= Detour::kResendGap) schedule(attempt, now);
    return {};
  }
  ways_.note_answer(segment.source.address);
  if (segment.has(kRst)) fail(attempt, Failure::kRefused, now);
  if (segment.has(kRst) || !segment.has(kSyn)) return {};
  if (attempt.is_probe) {
    reach_[segment.source] = Reach::kOpen;
    send_(reset_for(segment), delivery.route);
    remove(flow_key(segment));
    return {};
  }
  const Handshake handshake = negotiate(segment, attempt.dial.isn, context_.mtu);
  const Duration wait = now - attempt.sent_at;
  // Only a frozen leader waits longer without sending another.
  const bool is_round_trip = attempt.syns == 1 && wait <= kShortestSynInterval;
  const Path path{delivery.route, handshake.mss, is_round_trip ? wait : 0ns};
  remove(flow_key(segment));
  return event::Connected{handshake, path, segment.window};
}

bool Dialer::receive(const Unreachable& report, Instant now) {
  const auto found = attempts_.find(flow_key(report.destination, report.source.port));
  if (found == attempts_.end() || found->second.dial.isn != report.sequence) return false;
  Attempt& attempt = found->second;
  const bool is_dead_end = report.what != Unreachable::What::kPort;
  if (is_dead_end) ways_.note_dead_end(report.destination.address);
  if (is_dead_end && ++attempt.dead_ends < ways_.count()) {
    schedule(attempt, now);
  } else {
    fail(attempt, failure_of(report), now);
  }
  return true;
}

void Dialer::run_timers(Instant now) {
  while (deadline() <= now) {
    Attempt& attempt = attempts_.at(timers_.begin()->second);
    const Duration age = now - context_.excused_everywhere - attempt.began;
    const Duration chosen = std::chrono::milliseconds(attempt.dial.user_timeout_ms);
    const Duration left = (chosen > 0ns ? std::min(chosen, kLongestDial) : kLongestDial) - age;
    if (left <= 0ns) {
      fail(attempt, Failure::kTimedOut, now);
      continue;
    }
    context_.clock.advance(context_.events, now);
    const Segment syn = syn_of(attempt.dial);
    send_(syn, ways_.take(syn.destination.address, now));
    attempt.sent_at = now;
    if (attempt.syns++ > 0) ++context_.counters.retransmissions;
    schedule(attempt,
             now + std::min(left, std::clamp(age / 2, kShortestSynInterval, kLongestSynInterval)));
  }
}

Segment Dialer::syn_of(const action::Dial& dial) const {
  return {.source = dial.flow.local,
          .destination = dial.flow.peer,
          .sequence = dial.isn,
          .flags = kSyn,
          .window = kLeastFloor,  // Our first acknowledgment tells the true one.
          .mss = segment_size_for(context_.mtu, dial.flow.peer.address),
          .window_scale = kWindowScale,
          .sack_permitted = true,
          .timestamps = Timestamps{context_.clock.value({.local_isn = dial.isn})}};
}

// A new leader may not yet know to whom the last one wrote. Streams does.
bool Courier::admits(const Flow& flow, size_t size) {
  if (pending_ >= kMostPendingAnswers) return false;
  if (!context_.catching_up && !context_.commons.datagrams.flows.contains(flow)) return false;
  pending_ += kAnswerOverhead + size;
  return true;
}

bool Courier::receive(const Datagram& datagram, Instant now) {
  const Flow flow{datagram.destination, datagram.source};
  if (!admits(flow, datagram.payload.size())) return false;
  ways_.note_answer(datagram.source.address);
  context_.counters.bytes_in += datagram.payload.size();
  context_.events.add({0, event::Datagram{flow, datagram.payload}}, now);
  return true;
}

bool Courier::receive(const Unreachable& report, Instant now) {
  const Flow flow{report.source, report.destination};
  if (!admits(flow, 0)) return false;
  ways_.note_dead_end(report.destination.address);
  context_.events.add({0, event::DatagramFailed{flow, failure_of(report)}}, now);
  return true;
}

void Courier::transmit(const Stack::Outlet& outlet, Instant now) {
  const std::deque<action::Datagram>& unsent = context_.commons.datagrams.unsent;
  for (auto next = std::ranges::upper_bound(unsent, sent_, {}, &action::Datagram::serial);
       next != unsent.end(); ++next) {
    const Datagram datagram{next->flow.local, next->flow.peer, next->bytes};
    const IpAddress& peer = datagram.destination.address;
    Pieces* batch = outlet(ways_.take(peer, now));
    route_is_full_ = batch == nullptr;
    if (route_is_full_) break;
    append_datagram(batch->tail(), datagram, context_.identifications.take(peer.v4(), 1));
    ++context_.counters.packets_out;
    context_.counters.bytes_out += datagram.payload.size();
    sent_ = next->serial;
  }
  if (log_at_ == kNever && std::exchange(to_log_, sent_) != sent_) log_at_ = now + kTimeToLeave;
}

void Courier::run_timers(Instant now) {
  if (now < log_at_) return;
  context_.events.add({0, event::DatagramsSent{to_log_}}, now + EventQueue::kLongestDelay);
  log_at_ = kNever;
}

Instant Courier::deadline() const {
  const std::deque<action::Datagram>& unsent = context_.commons.datagrams.unsent;
  return !route_is_full_ && !unsent.empty() && unsent.back().serial > sent_ ? Instant() : log_at_;
}

}  // namespace understudy::tcp
