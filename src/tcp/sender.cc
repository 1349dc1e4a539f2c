// Recovery follows RFC 8985 for clients with SACK, and RFC 6582 for those without.
#include "tcp/sender.h"

#include "base/error.h"

namespace understudy::tcp {
namespace {

constexpr size_t kDuplicateThreshold = 3;
constexpr size_t kTimestampsSize = 12;
constexpr int kTimeoutsBeforeSmallerSegments = 2;
constexpr int kResendsBeforeSmallerSegments = 8;
// A client sends its window update once, and a gateway may crash with it.
constexpr Duration kLongestWindowProbeInterval = 500ms;

// How far sending may run ahead of its pace: whichever is more.
constexpr size_t kBurstBytes = 128 * kKiB;
constexpr Duration kBurstTime = 2ms;

uint8_t one_more(uint8_t count) {
  return count == UINT8_MAX ? count : count + 1;
}

}  // namespace

Sender::Sender(const Record& record, bool inherited, Instant now)
    : record_(record),
      acknowledged_(record.acknowledged),
      next_(acknowledged_),
      peer_edge_(acknowledged_ + record.peer_window),
      sent_end_(std::max(acknowledged_, record.output_end())),
      inherited_end_(sent_end_),
      largest_window_(inherited ? kLargestBuffer : 0),
      window_is_fresh_(!inherited),
      pace_clock_(now),
      size_(record.handshake.mss, record.path.mss, now),
      cubic_(mss(), record.path.congestion_window, record.path.slow_start_threshold) {
  if (record.path.round_trip > 0ns) measure(record.path.round_trip, false, now);
  arm_window_probe(now);
}

Offset Sender::position() const {
  return std::max(early_, std::min(next_, peer_edge_));
}

Path Sender::path(Route route) const {
  return {route, size_.value(), round_trip_.smoothed(), cubic_.window(), cubic_.threshold()};
}

uint32_t Sender::mss() const {
  return size_.value() - (record_.handshake.timestamp ? kTimestampsSize : 0);
}

// Without SACK, each duplicate acknowledgment stands for one segment that has left the network.
size_t Sender::in_flight() const {
  return scoreboard_.flying() - std::min<size_t>(scoreboard_.flying(), duplicates_ * mss());
}

// RFC 7323, 2.4: scaling makes a window seem to shrink a little, which must not hold up a resend.
Offset Sender::resend_edge() const {
  return peer_edge_ + (Offset{1} << record_.handshake.peer_scale.value_or(0)) - 1;
}

Alleged Sender::offset_of(uint32_t sequence) const {
  return from_wire(record_.handshake.local_isn, sequence, acknowledged_);
}

void Sender::measure(Duration sample, bool is_exact, Instant now) {
  round_trip_.add(sample, is_exact, now);
  measured_since_probe_ = true;
  timeouts_ = 0;
}

void Sender::on_output(bool catching_up, Instant now) {
  size_.age(now);
  if (catching_up) sent_end_ = inherited_end_ = std::max(sent_end_, record_.output_end());
  if (early_ != 0 && early_ <= sent_end_) {
    const uint32_t window = peer_window();
    advance(std::exchange(early_, 0), now);
    peer_edge_ = acknowledged_ + window;
    restart_timers(now);
  }
  arm_window_probe(now);
}

// An early acknowledgment that the output never reached was false.
void Sender::on_caught_up(Instant now) {
  early_ = 0;
  arm_window_probe(now);
}

// RFC 5961, 5.2.
bool Sender::is_plausible(Alleged next, bool catching_up) const {
  return next >= alleged(acknowledged_ - std::min<Offset>(acknowledged_, largest_window_)) &&
         next <= alleged(sent_end_ + (catching_up ? kFarthestAhead : 0));
}

bool Sender::covers_inherited(uint32_t acknowledgment) const {
  const Alleged next = offset_of(acknowledgment);
  return alleged(acknowledged_) < next && next <= alleged(inherited_end_);
}

Sender::Verdict Sender::on_acknowledgment(const Acknowledgment& ack, const Segment& segment,
                                          bool catching_up, Instant now) {
  if (!is_plausible(ack.next, catching_up)) return Verdict::kInvalid;
  if (ack.next > alleged(sent_end_)) {
    peer_edge_ = acknowledged_ + ack.window;
    if (ack.next <= alleged(early_)) return Verdict::kAccepted;
    early_ = ack.next;
    return Verdict::kInherited;
  }
  if (ack.next < alleged(acknowledged_)) return Verdict::kAccepted;

  const size_t bytes = ack.next - acknowledged_;
  const bool inherited = bytes > 0 && acknowledged_ < inherited_end_;
  const bool duplicate = bytes == 0 && segment.length() == 0 && ack.window == peer_window();
  const size_t flight_before = next_ - acknowledged_;
  advance(ack.next, now);
  update_window(ack);
  // RFC 3522, 3.2: a duplicate drew this, so its old echo shows only that acknowledgments were
  // lost.
  const bool drawn_by_duplicate = record_.handshake.sack && read_sacks(segment, now);
  if (drawn_by_duplicate) first_resend_ = kNever;

  const std::optional<Duration> sample = scoreboard_.take_sample();
  if (sample || (bytes > 0 && !drawn_by_duplicate && ack.echo_age)) {
    // A timestamp's echo is coarse, but tells which copy of a resent segment arrived.
    measure(sample ? *sample : std::max(*ack.echo_age, round_trip_.least()), sample.has_value(),
            now);
  }
  // All inherited output counts as resent, so without timestamps megabytes may give no sample.
  if (inherited) timeouts_ = 0;
  if (bytes > 0) {
    on_progress(ack, bytes, flight_before, now);
  } else if (duplicate && !ack.redelivered && segment.sack_count == 0) {
    on_duplicate_acknowledgment(now);
  }
  if (record_.handshake.sack) detect_losses(now);
  arm_window_probe(now);
  return inherited ? Verdict::kInherited : Verdict::kAccepted;
}

void Sender::advance(Offset next, Instant now) {
  INVARIANT(acknowledged_ <= next && next <= sent_end_);
  scoreboard_.acknowledge(next, round_trip_, now);
  acknowledged_ = next;
  next_ = std::max(next_, next);
  peer_edge_ = std::max(peer_edge_, next);
}

void Sender::update_window(const Acknowledgment& ack) {
  const Offset edge = acknowledged_ + ack.window;
  // An overtaken segment may widen the window, but not narrow it.
  if (ack.position < window_position_ && edge <= peer_edge_) return;
  window_position_ = ack.position;
  peer_edge_ = edge;
  largest_window_ = std::max(largest_window_, ack.window);
  window_is_fresh_ |= !ack.redelivered;
}

bool Sender::read_sacks(const Segment& segment, Instant now) {
  bool reports_duplicate = false;
  for (size_t i = 0; i < segment.sack_count; ++i) {
    const Alleged begin = offset_of(segment.sacks[i].begin);
    const Alleged end = offset_of(segment.sacks[i].end);
    if (begin >= end || end > alleged(sent_end_)) continue;
    const bool within_next = segment.sack_count > 1 && offset_of(segment.sacks[1].begin) <= begin &&
                             end <= offset_of(segment.sacks[1].end);
    if (i == 0 && (end <= alleged(acknowledged_) || within_next)) {
      on_duplicate_report(end);
      reports_duplicate = true;
    } else if (begin >= alleged(acknowledged_)) {
      scoreboard_.sack({static_cast<Offset>(begin), static_cast<Offset>(end)}, round_trip_, now);
    }
  }
  return reports_duplicate;
}

// A D-SACK (RFC 2883): something was resent in vain, so allow for more reordering.
void Sender::on_duplicate_report(Alleged end) {
  if (end <= alleged(inherited_end_)) return;
  if (end == alleged(tail_probe_end_)) {
    tail_resent_ = false;
  } else if (acknowledged_ >= reordering_round_end_) {
    reordering_round_end_ = next_;
    reordering_steps_ = one_more(reordering_steps_);
    recoveries_since_reordering_ = 0;
  }
}

void Sender::on_progress(const Acknowledgment& ack, size_t bytes, size_t flight_before,
                         Instant now) {
  // RFC 3522: an echo from before the first retransmission shows that the original arrived.
  const Instant first_resend = std::exchange(first_resend_, kNever);
  if (first_resend != kNever && ack.echo_age && now - *ack.echo_age + 1ms < first_resend) {
    cubic_.undo();
    scoreboard_.forgive();
    recovery_end_ = acknowledged_;
  }
  head_resends_ = 0;
  duplicates_ -= std::min<size_t>(duplicates_, (bytes - 1) / mss());
  if (acknowledged_ >= recovery_end_) {
    phase_ = Phase::kOpen;
    duplicates_ = 0;
  } else if (phase_ == Phase::kRecovery && !record_.handshake.sack) {
    scoreboard_.lose({acknowledged_, acknowledged_ + mss()});
    forced_ = true;
  }
  // RFC 8985, 7.4.2: a probe that no D-SACK answered has repaired a loss.
  if (tail_resent_ && acknowledged_ > tail_probe_end_) {
    tail_resent_ = false;
    reduce_window(now);
  } else if (phase_ != Phase::kRecovery && 2 * flight_before >= cubic_.window()) {
    cubic_.grow(bytes, mss(), round_trip_.smoothed(), now);
  } else {
    cubic_.rest();
  }
  restart_timers(now);
}

void Sender::on_duplicate_acknowledgment(Instant now) {
  // RFC 8985, 7.4.2: from a client without D-SACK, this is the answer to a needless probe.
  if (acknowledged_ == tail_probe_end_) tail_resent_ = false;
  if (record_.handshake.sack || scoreboard_.empty() || phase_ == Phase::kTimedOut) return;
  if (duplicates_ < UINT16_MAX) ++duplicates_;
  if (phase_ != Phase::kOpen || duplicates_ < kDuplicateThreshold) return;
  scoreboard_.lose({acknowledged_, acknowledged_ + mss()});
  begin_recovery(Phase::kRecovery, now);
}

void Sender::detect_losses(Instant now) {
  reordering_at_ = kNever;
  if (scoreboard_.sacked() == 0 && phase_ == Phase::kOpen) return;
  const bool reorders = scoreboard_.saw_reordering() || reordering_steps_ > 1;
  const bool evident =
      phase_ != Phase::kOpen || scoreboard_.sacked() >= kDuplicateThreshold * mss();
  const Duration allowance =
      !reorders && evident
          ? 0ns
          : std::min(reordering_steps_ * round_trip_.least() / 4, round_trip_.smoothed());
  const Scoreboard::Losses losses = scoreboard_.detect_losses(allowance, now);
  reordering_at_ = losses.look_again;
  if (phase_ == Phase::kOpen) {
    if (losses.any) begin_recovery(Phase::kRecovery, now);
  } else if (losses.newest_resend >= reduced_at_) {
    // RFC 5681, 4.3: a lost retransmission is a second sign of congestion.
    reduce_window(now);
    forced_ = true;
    first_resend_ = kNever;
  }
}

void Sender::reduce_window(Instant now) {
  cubic_.reduce(mss());
  reduced_at_ = now;
}

void Sender::begin_recovery(Phase phase, Instant now) {
  constexpr int kRecoveriesToForgetReordering = 16;
  if (phase_ == Phase::kOpen) reduce_window(now);
  // Only a recovery's first retransmission can be judged by its echo.
  judge_next_resend_ = phase_ == Phase::kOpen;
  if (phase_ != Phase::kOpen) first_resend_ = kNever;
  phase_ = phase;
  recovery_end_ = next_;
  forced_ = true;
  tail_resent_ = false;
  tail_probe_at_ = kNever;
  recoveries_since_reordering_ = one_more(recoveries_since_reordering_);
  if (recoveries_since_reordering_ > kRecoveriesToForgetReordering) reordering_steps_ = 1;
}

// RFC 5927, 4.1: only a report about data in flight is believed.
void Sender::on_too_big(const TooBig& report, Instant now) {
  const Alleged at = offset_of(report.sequence);
  if (at < alleged(acknowledged_) || at >= alleged(next_)) return;
  if (size_.report(segment_size_for(report.mtu, report.source.address), now))
    scoreboard_.lose_all();
}

// The old gateway is probably why we were backing off.
void Sender::on_new_route(Instant now) {
  if (timeouts_ > 0 && !scoreboard_.empty()) {
    timeouts_ = 0;
    time_out(now);
  }
}

Instant Sender::deadline() const {
  return std::min({timeout_at_, tail_probe_at_, reordering_at_, window_probe_at_, paced_until_});
}

bool Sender::run_timers(Instant now) {
  const bool in_vain = std::min({tail_probe_at_, timeout_at_, window_probe_at_}) <= now;
  if (paced_until_ <= now) paced_until_ = kNever;
  if (reordering_at_ <= now) detect_losses(now);
  if (tail_probe_at_ <= now) probe_tail(now);
  if (timeout_at_ <= now) time_out(now);
  if (window_probe_at_ <= now) {
    window_probe_at_ = kNever;
    window_probe_due_ = true;
  }
  return in_vain;
}

// RFC 8985, 7.3.
void Sender::probe_tail(Instant now) {
  tail_probe_at_ = kNever;
  if (scoreboard_.sacked() > 0 || next_ > resend_edge()) return;
  timeout_at_ = now + round_trip_.timeout(timeouts_);
  forced_ = true;
  measured_since_probe_ = false;
  tail_probe_end_ = next_;
  if (unsent() > 0 && next_ < peer_edge_ && !scoreboard_.full()) return;
  tail_resent_ = true;
  scoreboard_.lose({next_ - std::min<Offset>(next_ - acknowledged_, mss()), next_});
}

void Sender::time_out(Instant now) {
  if (peer_window() == 0) {
    // The client took back its window, which is no sign of congestion.
    scoreboard_.clear();
    next_ = recovery_end_ = acknowledged_;
    phase_ = Phase::kOpen;
    duplicates_ = 0;
    restart_timers(now);
    arm_window_probe(now);
    return;
  }
  const bool was_sent = scoreboard_.flying() > 0;
  // While the last resend still waits for a gateway, the path has not failed again.
  if (was_sent || timeouts_ == 0) timeouts_ = one_more(timeouts_);
  if (was_sent && timeouts_ % kTimeoutsBeforeSmallerSegments == 0) {
    size_.suspect_black_hole(next_ - acknowledged_, now);
  }
  begin_recovery(Phase::kTimedOut, now);
  cubic_.collapse(mss());
  scoreboard_.lose_all();
  duplicates_ = 0;
  restart_timers(now);
}

void Sender::restart_timers(Instant now) {
  timeout_at_ = scoreboard_.empty() ? kNever : now + round_trip_.timeout(timeouts_);
  arm_tail_probe(now);
}

// RFC 8985, 7.2. A lone segment may sit out the client's delayed acknowledgment.
void Sender::arm_tail_probe(Instant now) {
  tail_probe_at_ = kNever;
  if (!record_.handshake.sack || scoreboard_.empty() || phase_ != Phase::kOpen) return;
  // 7.3: a resent segment gives no measurement, so endless probes would hide a longer path.
  if (!measured_since_probe_ || acknowledged_ < tail_probe_end_) return;
  const Duration slack = next_ - acknowledged_ <= mss() ? 100ms : 10ms;
  tail_probe_at_ = std::min(now + 2 * round_trip_.smoothed() + slack, timeout_at_);
}

// The update that opened the window may have gone to an earlier leader, so a new one asks at once.
void Sender::arm_window_probe(Instant now) {
  if (unsent() == 0 || next_ < peer_edge_ || !scoreboard_.empty() || early_ != 0) {
    window_probe_at_ = kNever;
    window_probe_due_ = false;
    window_probes_ = 0;
  } else if (!window_is_fresh_) {
    window_probe_due_ = true;
  } else if (window_probe_at_ == kNever && !window_probe_due_) {
    const Duration longest = std::max(kLongestWindowProbeInterval, round_trip_.timeout());
    window_probe_at_ = now + std::min(round_trip_.timeout(window_probes_), longest);
  }
}

std::optional<Range> Sender::next_range(size_t piece) const {
  // One byte, because Linux rations its answers to empty probes.
  if (window_probe_due_) return Range{next_, next_ + 1};
  if (early_ != 0 || (paced_until_ != kNever && !forced_)) return {};
  const std::optional<Range> lost = scoreboard_.first_lost();
  if (!lost && (unsent() == 0 || scoreboard_.full())) return {};
  const Range wanted = lost.value_or(Range{next_, record_.output_end()});
  const Offset edge = lost ? resend_edge() : peer_edge_;
  if (wanted.begin >= edge) return {};

  size_t allowed = cubic_.window() - std::min<size_t>(cubic_.window(), in_flight());
  if (forced_) allowed = std::max(allowed, piece);
  allowed = std::min({allowed, edge - wanted.begin, kMaxPayloadSize});
  if (wanted.size() <= allowed) return wanted;
  if (allowed >= piece) return Range{wanted.begin, wanted.begin + allowed - allowed % piece};
  // A short segment goes only if no acknowledgment is on its way to make room for a full one.
  if (allowed == 0 || (scoreboard_.flying() > 0 && !forced_)) return {};
  return Range{wanted.begin, wanted.begin + allowed};
}

bool Sender::sent(Range range, Instant now) {
  sent_end_ = std::max(sent_end_, range.end);
  if (std::exchange(window_probe_due_, false)) {
    window_is_fresh_ = true;
    window_probes_ = one_more(window_probes_);
    arm_window_probe(now);
    return false;
  }
  const bool probing = std::exchange(forced_, false) && phase_ == Phase::kOpen;
  const bool again = range.begin < next_;
  if (again) {
    scoreboard_.resent(range, now);
    if (std::exchange(judge_next_resend_, false)) first_resend_ = now;
    // While small segments get through and are SACKed, a narrow path causes no timeout.
    if (range.begin == acknowledged_ && ++head_resends_ % kResendsBeforeSmallerSegments == 0) {
      size_.suspect_black_hole(range.size(), now);
    }
  } else {
    scoreboard_.sent(range, range.begin < inherited_end_, now);
    if (probing && range.begin == tail_probe_end_) tail_probe_end_ = range.end;
    next_ = range.end;
  }
  // The timeout runs from the last time that the oldest byte was sent.
  if (range.begin == acknowledged_) timeout_at_ = now + round_trip_.timeout(timeouts_);
  if (!again && !probing) arm_tail_probe(now);
  pace(range.size(), now);
  return again;
}

// At twice the window per round trip, which leaves room for slow start. It matters after a pause
// or a takeover, when no acknowledgments are coming in to spread a large window out.
void Sender::pace(size_t bytes, Instant now) {
  const auto time_for = [this](size_t size) {
    return round_trip_.smoothed() * alleged(size) / (2 * alleged(cubic_.window()));
  };
  const Duration lead = std::max(kBurstTime, time_for(kBurstBytes));
  // What was sent at a slower pace counts for no more than a burst at this one.
  pace_clock_ = std::clamp(pace_clock_, now, now + lead) + time_for(bytes);
  const Instant resume = pace_clock_ - lead;
  if (resume > now) paced_until_ = resume;
}

}  // namespace understudy::tcp
