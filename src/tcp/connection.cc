// Segment arrival follows RFC 9293, 3.10.7.4, with the checks of RFC 5961.
#include "tcp/connection.h"

namespace understudy::tcp {
namespace {

constexpr Duration kHalfOpenLife = 63s;
constexpr Duration kTimeWait = 60s;
constexpr Duration kProgressTimeout = 15min;
// Once the server has closed. Each is a little longer than on Linux, or the same.
constexpr Duration kOrphanPatience = 6min;  // For progress with output.
constexpr Duration kOrphanSilence = 2min;   // For any answer meanwhile.
constexpr Duration kOrphanFinWait = 60s;    // For the client's FIN, once ours is acknowledged.

constexpr int kChallengesPerSecond = 10;
constexpr size_t kBulkSize = 16 * kKiB;

constexpr Duration kAfterClient = 200ms;
// An outage of this length may have swallowed a keepalive probe, or its answer.
constexpr Duration kProbeIsLost = 500ms;
// Until a stream is this long, no number from its past can pass for a present one.
constexpr Offset kBeforeAnyWrap = 2 * kGiB;
// Two minutes even of microseconds, and little of the range that an old connection's clock covers.
constexpr uint32_t kShortlyBefore = 1 << 27;
// Seventy minutes of milliseconds, and a thousandth of what another connection may echo.
constexpr uint32_t kOldestEcho = 1 << 22;

template <class Number>
bool differs_twofold(Number a, Number b, Number floor) {
  return std::max(a, b) > 2 * std::max(std::min(a, b), floor);
}

bool differs_much(const Path& a, const Path& b) {
  return a.route != b.route || a.mss != b.mss || (a.round_trip == 0ns) != (b.round_trip == 0ns) ||
         differs_twofold<Duration>(a.round_trip, b.round_trip, 2ms) ||
         differs_twofold<uint32_t>(a.congestion_window, b.congestion_window, 10 * a.mss);
}

bool is_later_copy(const Segment& syn, const Handshake& first) {
  return syn.has(kSyn) && syn.sequence == first.peer_isn && syn.timestamps && first.timestamp &&
         precedes(*first.timestamp, syn.timestamps->value);
}

}  // namespace

Connection::Connection(const Record& record, Context& context, bool inherited, Instant now)
    : record_(record),
      context_(context),
      route_(record.path.route),
      established_(record.established),
      inherited_(inherited),
      times_handshake_(!inherited && now >= context.backlog_ends),
      prompt_due_(!inherited && !established_),
      share_(record, floor(), now),
      heard_at_(now),
      progress_at_(now),
      prompted_at_(now),
      challenged_at_(now),
      excused_(context.excused_on(route_)),
      logged_acknowledgment_(record.acknowledged),
      logged_path_(record.path),
      receiver_(record),
      sender_(record, inherited, now) {
  const auto& detours = context_.commons.detours.value;
  if (detours.contains(record.id)) context_.detours[record.id].take(detours.at(record.id));
  // Until all connections have been taken over, it is not known how much is lent.
  receiver_.grant(receiver_.room_to_grant(least_buffer()), context_.events, now);
  hold_share();
  check_finished(now);
}

Connection::~Connection() {
  share_.hold(0, 0, context_.lent);
  context_.awaited_resends.erase(record_.id);
  context_.detours.erase(record_.id);
}

void Connection::note_idle_since(Instant since) {
  if (only_holds_a_port()) heard_at_ = progress_at_ = since;
}

Detour* Connection::detour() const {
  const auto found = context_.detours.find(record_.id);
  return found == context_.detours.end() ? nullptr : &found->second;
}

Route Connection::outlet() const {
  const Detour* other = detour();
  return other != nullptr ? other->route().value_or(route_) : route_;
}

Connection::Pool Connection::pool() const {
  if (!established_) return Pool::kHalfOpen;
  if (in_time_wait_) return Pool::kTimeWait;
  return record_.released ? Pool::kOrphan : Pool::kNone;
}

bool Connection::disowns(const Segment& segment) const {
  return !established_ && segment.has(kAck) && !segment.has(kRst) &&
         segment.acknowledgment != to_wire(record_.handshake.local_isn, 0);
}

// A client's next connection from the same port may well overlap its last one's numbers. A gateway
// keeps a flow in order, so what follows on the same route is no older.
bool Connection::may_predate(const Segment& segment, Delivery delivery) const {
  if (!established_ || segment.has(kSyn)) return false;
  const std::optional<uint32_t>& opened = record_.handshake.timestamp;
  // The horizon knows nothing of how long a packet took to reach its gateway.
  if (delivery.redelivered && opened && segment.timestamps &&
      precedes(segment.timestamps->value, *opened) &&
      *opened - segment.timestamps->value < kShortlyBefore) {
    return true;
  }
  if (record_.id <= delivery.horizon) return false;
  const bool is_ageless = delivery.redelivered && delivery.horizon == 0;
  if (delivery.route == route_ && (is_ageless || !delivery.redelivered)) return false;
  if (!opened || !segment.timestamps) return true;
  const auto& landmarks = context_.commons.landmarks.value;
  const event::Landmark since = is_ageless && landmarks.contains(record_.id)
                                    ? landmarks.at(record_.id)
                                    : event::Landmark{0, *opened};
  if (is_ageless && record_.input.next() >= since.at + kBeforeAnyWrap) return true;
  // Behind a NAT, the last connection's clock may be any. But each has its own origin on ours.
  if (context_.clock.value(record_.handshake) - segment.timestamps->echo > kOldestEcho) return true;
  return delivery.redelivered ? !precedes(since.timestamp, segment.timestamps->value)
                              : precedes(segment.timestamps->value, *opened);
}

// The waits for the client are moved on, so that they count only time in which it could be heard.
void Connection::take_excuses(Instant now) {
  const Duration all = context_.excused_on(route_);
  const Duration time = all - std::exchange(excused_, all);
  if (time == 0ns || only_holds_a_port()) return;
  for (Instant* since : {&heard_at_, &progress_at_}) *since = std::min(*since + time, now);
  times_handshake_ = false;
  // A SYN-ACK is repeated on time, since another gateway may carry it.
  if (!established_) return;
  prompted_at_ = std::min(prompted_at_ + time, now);
  if (prompts_ > 0 && time >= kProbeIsLost) --prompts_;
}

Connection::Search Connection::receive(const Segment& segment, Route route, bool redelivered,
                                       Instant now) {
  take_excuses(now);
  const Alleged at = receiver_.offset_of(segment.sequence);
  if (segment.has(kRst)) receive_reset(segment, at, now);
  if (segment.has(kRst) || (!segment.has(kSyn) && !segment.has(kAck))) return Search::kNone;
  // A gateway's held packets are young enough, and may well be overtaken by another's.
  const bool stale = !redelivered && receiver_.is_stale(segment, now);
  const bool repeats = !redelivered && is_repeat(segment, at);
  bool asks =
      established_ && !redelivered && (segment.has(kSyn) || receiver_.is_probe(segment, at));
  if (segment.has(kSyn) || stale || !receiver_.acceptable(at, segment.length())) {
    asks &= receive_unacceptable(segment, at, route, redelivered, now);
  } else {
    receive_acceptable(segment, at, route, redelivered, now);
  }
  // A client is slow to repeat a SYN, so once is enough.
  if (repeats && (established_ ? context_.detours[record_.id].note_repeat(now)
                               : prompt_due_ && now - prompted_at_ >= Detour::kResendGap)) {
    return Search::kProbe;
  }
  return asks ? Search::kCopy : Search::kNone;
}

// A single byte is what some clients send as a keepalive.
bool Connection::is_repeat(const Segment& segment, Alleged at) const {
  if (!established_) return segment.opens() && segment.sequence == record_.handshake.peer_isn;
  return at >= 0 && (segment.payload.size() > 1 || segment.has(kFin)) &&
         Offset(at) + segment.length() <= record_.input.acknowledgment();
}

void Connection::note_answer(const Segment& segment, Instant now) {
  Detour* other = detour();
  if (other == nullptr) return;
  if (segment.length() == 0 && other->note_answer(now)) {
    context_.events.add_hint(record_.id, event::Detoured{other->route()}, now);
    sender_.on_new_route(now);
    receiver_.owe_acknowledgment();
  }
  if (segment.length() > 0 && !is_repeat(segment, receiver_.offset_of(segment.sequence)))
    other->note_new_input();
  if (other->is_idle(now)) context_.detours.erase(record_.id);
}

// Even a bare segment shows how much the client has sent. Its first resend ends its back-off.
void Connection::note_resending(const Segment& segment, Alleged at) {
  auto& awaited = context_.awaited_resends;
  if (receiver_.lacks_input_before(at)) {
    if (is_unheard_ || receiver_.stall_probe().unanswered()) awaited.insert(record_.id);
  } else if (!awaited.empty() && segment.length() > 0) {
    awaited.erase(record_.id);
  }
  is_unheard_ = context_.none_is_heard = false;
}

void Connection::leave_detour(Instant now) {
  Detour* other = detour();
  if (other == nullptr) return;
  if (other->route()) context_.events.add_hint(record_.id, event::Detoured{}, now);
  other->leave();
}

void Connection::on_sought(std::span<const Route> probed, Instant now) {
  leave_detour(now);
  // The client's own route may well have carried a keepalive, or a stall's probe.
  if (established_ && !probed.empty() && prompts_ == 0 && !prompt_due_ &&
      !receiver_.stall_probe().unanswered()) {
    context_.detours[record_.id].propose(probed, now);
  }
}

void Connection::receive_acceptable(const Segment& segment, Alleged at, Route route,
                                    bool redelivered, Instant now) {
  if (!established_) establish(segment, now);
  const size_t delivered_before = sender_.delivered();
  if (!receive_acknowledgment(segment, at, redelivered, now)) {
    challenge(now);
    return;
  }

  const bool new_route = route != route_;
  note_path(route, now);
  heard_at_ = now;
  prompts_ = 0;
  prompt_due_ = false;
  // A client that has got anything says so, and a probe's answer says nothing new.
  const bool has_got_a_copy =
      segment.sack_count > 0 && precedes(segment.sacks[0].begin, segment.acknowledgment);
  const bool wants_nothing =
      segment.window == 0 && !(detour() != nullptr && detour()->has_repeats());
  const bool has_got_output =
      sender_.delivered() > delivered_before || has_got_a_copy || wants_nothing;
  if (has_got_output || (outlet() == route_ && !sender_.waiting())) silences_ = 0;
  if (Detour* other = detour(); other != nullptr && has_got_output) other->withdraw();
  receiver_.note_timestamp(segment, at, now);
  if (!redelivered) {
    note_resending(segment, at);
    receiver_.note_answer(segment, new_route, now);
    note_answer(segment, now);
  }
  const size_t logged_before = context_.events.size();
  if (segment.has(kUrg)) receiver_.note_urgent(segment, at, context_.events, now);
  if (segment.length() > 0)
    receiver_.take(segment, at, redelivered, context_.events, context_.bulk, now);
  if (segment.has(kFin)) hold_share();
  if (segment.timestamps && at >= 0 && at % kGiB + segment.length() >= kGiB) {
    context_.events.add_hint(record_.id, event::Landmark{Offset(at), segment.timestamps->value},
                             now);
  }
  // Side by side, two events make each replica load the connection's memory only once.
  if (context_.events.size() > logged_before) log_progress();
  check_finished(now);
}

// Probes and retransmissions lie just before the window, and may be all that a client sends after
// it has moved to another gateway.
bool Connection::receive_unacceptable(const Segment& segment, Alleged at, Route route,
                                      bool redelivered, Instant now) {
  const bool near = receiver_.acceptable(at, segment.length() + kLargestBuffer);
  if (near) note_path(redelivered ? route_ : route, now);
  const bool is_fresh = !redelivered && now >= context_.backlog_ends;
  if ((established_ ? receiver_.handshake_is_unconfirmed() : is_fresh) &&
      is_later_copy(segment, record_.handshake)) {
    receiver_.note_timestamp(segment, at, now);
  }
  if (!near || !established_ || segment.has(kSyn)) return challenge(now);
  if (!redelivered && !receiver_.is_stale(segment, now)) {
    // A peer that has just failed over too is behind, as we are. One of us must heed the other.
    if (sender_.covers_inherited(segment.acknowledgment) &&
        receive_acknowledgment(segment, at, false, now)) {
      check_finished(now);
    }
    receiver_.note_answer(segment, segment.length() == 0 && receiver_.is_probe(segment, at), now);
  }
  if (segment.payload.empty()) return challenge(now);
  receiver_.report_repeat(at, segment.length());
  return true;
}

void Connection::note_path(Route route, Instant now) {
  if (std::exchange(route_, route) != route) {
    leave_detour(now);
    context_.detours.erase(record_.id);
    sender_.on_new_route(now);
    excused_ = context_.excused_on(route_);
  }
  path_changed_ |= differs_much(logged_path_, sender_.path(route_));
}

// Rationed for each connection by itself: a shared ration would tell an attacker about the others.
bool Connection::challenge(Instant now) {
  if (now - challenged_at_ >= 1s) {
    challenged_at_ = now;
    challenges_ = 0;
  }
  if (challenges_ == kChallengesPerSecond) return false;
  ++challenges_;
  if (established_) {
    receiver_.owe_acknowledgment();
  } else {
    prompt_due_ = true;
  }
  return true;
}

void Connection::receive_reset(const Segment& segment, Alleged at, Instant now) {
  const Receiver::Match match = receiver_.match_reset(at);
  if (match == Receiver::Match::kInWindow) challenge(now);
  if (match != Receiver::Match::kExact) return;
  // A client that has closed soon forgets the connection. Linux would have sent it nothing to
  // reset.
  if (receiver_.fin_logged() && !segment.has(kAck) && !delivered() && !sender_.waiting() &&
      prompts_ == 0) {
    is_unheard_ = context_.none_is_heard = false;
    return;
  }
  ending_ = closed_both_ways() ? Ending::kClosed : Ending::kReset;
}

void Connection::establish(const Segment& segment, Instant now) {
  if (prompts_ == 1 && times_handshake_) sender_.measure(now - prompted_at_, true, now);
  established_ = true;
  prompt_due_ = false;
  context_.events.add({record_.id, event::Established{window_in(segment)}}, now);
}

bool Connection::receive_acknowledgment(const Segment& segment, Alleged at, bool redelivered,
                                        Instant now) {
  const uint32_t isn = record_.handshake.local_isn;
  const Offset before = sender_.acknowledged();
  Sender::Acknowledgment ack{.next = from_wire(isn, segment.acknowledgment, before),
                             .position = at,
                             .window = window_in(segment),
                             .redelivered = redelivered};
  const bool catching_up = inherited_ && context_.catching_up;
  // It may be from an earlier wrap: the gateway ages what it holds by the log, in which output does
  // not show.
  if (redelivered && before >= kBeforeAnyWrap) return sender_.is_plausible(ack.next, catching_up);
  if (record_.handshake.timestamp && segment.timestamps) {
    ack.echo_age = context_.clock.age_of(segment.timestamps->echo, record_.handshake);
  }
  const bool was_early = sender_.acknowledged_early();
  const Sender::Verdict verdict = sender_.on_acknowledgment(ack, segment, catching_up, now);
  if (verdict == Sender::Verdict::kInvalid) return false;
  if (verdict == Sender::Verdict::kInherited && !receiver_.fin_logged()) {
    receiver_.owe_acknowledgment();
  }
  if (sender_.acknowledged_early() && !was_early) context_.acknowledged_early.push_back(record_.id);
  was_waiting_ = sender_.waiting();
  // A client that answers may keep its window shut for ever, unless nobody is left to care.
  const bool may_stay_shut = !record_.released && record_.patience.user_timeout_ms == 0;
  if (sender_.acknowledged() > before || (ack.window == 0 && may_stay_shut)) progress_at_ = now;
  return true;
}

uint32_t Connection::window_in(const Segment& segment) const {
  return uint32_t{segment.window} << record_.handshake.peer_scale.value_or(0);
}

bool Connection::is_superseded_by(const Segment& syn) const {
  return in_time_wait_ && receiver_.is_superseded_by(syn);
}

bool Connection::delivered() const {
  return record_.closer != Closer::kNotYet && !sender_.waiting();
}

bool Connection::has_said_all() const {
  return in_time_wait_ || (record_.released && !record_.aborted && delivered());
}

bool Connection::closed_both_ways() const {
  return delivered() && receiver_.fin_logged();
}

void Connection::check_finished(Instant now) {
  if (in_time_wait_ || !delivered() || !record_.input.complete()) return;
  if (record_.closer == Closer::kSecond) {
    ending_ = Ending::kClosed;
  } else {
    in_time_wait_ = true;
    heard_at_ = now;
  }
}

bool Connection::on_committed(const Event& event, Instant now) {
  if (const auto* data = std::get_if<event::Data>(&event.what)) {
    receiver_.on_data_committed({data->at, data->at + data->bytes.size()}, sender_.mss(), now);
    if (is_held_to_share_) grant(now);
  } else if (std::holds_alternative<event::Fin>(event.what) ||
             std::holds_alternative<event::Connected>(event.what)) {
    receiver_.owe_acknowledgment();
  } else if (std::holds_alternative<event::Granted>(event.what)) {
    receiver_.offer_window();
  } else if (!event.opens()) {
    return false;
  }
  check_finished(now);
  return true;
}

void Connection::on_action(const Action& action, Instant now) {
  if (std::holds_alternative<action::Consumed>(action.what)) return grant(now);
  take_excuses(now);
  if (!was_waiting_ || std::holds_alternative<action::Released>(action.what)) progress_at_ = now;
  sender_.on_output(inherited_ && context_.catching_up, now);
  was_waiting_ = sender_.waiting();
  check_finished(now);
}

void Connection::grant(Instant now) {
  const size_t buffer = share_.buffer_after(record_, floor(), context_.commons.input_budget,
                                            context_.lent, sender_.distance(), now);
  const size_t room = receiver_.room_to_grant(std::max(buffer, least_buffer()));
  const Offset edge = record_.input.next() + context_.bulk.share(sender_.distance());
  const size_t most = edge - std::min(edge, receiver_.farthest());
  is_held_to_share_ = room > most;
  receiver_.grant(std::min(room, most), context_.events, now);
  hold_share();
}

void Connection::outdate_syn() {
  times_handshake_ = false;
  receiver_.forget_timestamp();
}

void Connection::on_stall(Instant now) {
  if (!established_) return outdate_syn();
  if (Detour* other = detour()) other->withdraw();
  prompts_ = 0;  // The gateway may have taken them along.
  receiver_.stall_probe().on_stall();
  is_unheard_ = context_.none_is_heard = true;
  context_.awaited_resends.erase(record_.id);  // Until it answers again.
  sender_.on_new_route(now);
}

void Connection::on_return(Instant now) {
  if (!established_) outdate_syn();
  sender_.on_new_route(now);
  receiver_.repeat_reopening(now);
  if (!established_ || receiver_.handshake_is_unconfirmed()) announce();
}

// A client that has closed would answer with a reset, and one that has not will send its FIN again.
void Connection::announce() {
  if (!established_) {
    prompt_due_ = true;
  } else if (!in_time_wait_) {
    receiver_.owe_acknowledgment();
  }
}

Instant Connection::give_up_at() const {
  if (!established_) return progress_at_ + kHalfOpenLife;
  if (in_time_wait_) return heard_at_ + kTimeWait;
  const Patience& patience = record_.patience;
  const std::chrono::milliseconds user_timeout(patience.user_timeout_ms);
  if (sender_.waiting() || record_.aborted) {
    if (user_timeout > 0ms) return progress_at_ + user_timeout;
    if (!record_.released) return progress_at_ + kProgressTimeout;
    return std::min(progress_at_ + kOrphanPatience,
                    std::max(progress_at_, heard_at_) + kOrphanSilence);
  }
  if (record_.released) return progress_at_ + kOrphanFinWait;
  if (!patience.keepalive || prompts_ == 0 || !is_last_keepalive(prompts_, prompted_at_))
    return kNever;
  return prompted_at_ + std::chrono::seconds(patience.interval_seconds);
}

// As on Linux, a user timeout takes the place of the count of probes.
bool Connection::is_last_keepalive(unsigned number, Instant sent_at) const {
  const Patience& patience = record_.patience;
  if (patience.user_timeout_ms == 0) return number >= patience.probes;
  return sent_at + std::chrono::seconds(patience.interval_seconds) >=
         heard_at_ + std::chrono::milliseconds(patience.user_timeout_ms);
}

Instant Connection::prompt_at() const {
  if (prompt_due_) return kNever;
  // Just after the client's own timer. A repeat that it has not asked for gives it nothing to time.
  if (!established_)
    return prompted_at_ + kAfterClient + 500ms * (1 << std::clamp<int>(prompts_, 1, 6));
  const Patience& patience = record_.patience;
  if (!patience.keepalive || record_.released || in_time_wait_ || sender_.waiting()) return kNever;
  return prompts_ == 0 ? heard_at_ + std::chrono::seconds(patience.idle_seconds)
                       : prompted_at_ + std::chrono::seconds(patience.interval_seconds);
}

Instant Connection::deadline() const {
  return std::min({receiver_.deadline(), sender_.deadline(), give_up_at(), prompt_at()});
}

Connection::Search Connection::run_timers(Instant now) {
  take_excuses(now);
  if (give_up_at() <= now) {
    ending_ = Ending::kTimedOut;
    return Search::kNone;
  }
  const bool prompts = prompt_at() <= now;
  prompt_due_ |= prompts;
  if (prompts && !established_) outdate_syn();
  const bool repeats_window = receiver_.run_timers(now);
  const bool timed_out = sender_.run_timers(now);
  if (timed_out) ++context_.counters.timeouts;
  const bool is_urgent = prompts && (!established_ || is_last_keepalive(prompts_ + 1, now));
  if (((prompts || timed_out) && ++silences_ > 1) || is_urgent) return Search::kProbe;
  return repeats_window ? Search::kCopy : Search::kNone;
}

bool Connection::wants_to_send() const {
  if (receiver_.withholds() && !receiver_.stall_probe().due()) return false;
  if (prompt_due_ || record_.aborted) return true;
  return established_ && (receiver_.owes_acknowledgment() || sender_.next_range(sender_.mss()));
}

bool Connection::is_bulk() const {
  return sender_.unsent() > kBulkSize;
}

Segment Connection::header() const {
  const Handshake& handshake = record_.handshake;
  Segment segment{.source = handshake.local,
                  .destination = handshake.peer,
                  .sequence = to_wire(handshake.local_isn, sender_.position())};
  if (handshake.timestamp) segment.timestamps = {context_.clock.value(handshake)};
  receiver_.describe(segment);
  return segment;
}

Segment Connection::reset() const {
  const Segment usual = header();
  return {usual.source, usual.destination, usual.sequence, usual.acknowledgment, kRst | kAck};
}

Segment Connection::probe() const {
  if (!established_) return syn_ack();
  Segment segment = header();
  segment.sequence = to_wire(record_.handshake.local_isn, sender_.acknowledged()) - 1;
  return segment;
}

void Connection::send(Pieces& batch, Instant now) {
  if (!established_) {
    send_bare(batch, syn_ack());
    return prompted(now);
  }
  if (receiver_.withholds()) {
    send_bare(batch, probe());
    return receiver_.stall_probe().on_probe_sent(now);
  }
  Segment segment = header();
  const size_t piece = sender_.segment_size() - segment.options_size();
  // As on Linux, what the windows let out goes ahead of a reset.
  if (const std::optional<Range> range = sender_.next_range(piece)) {
    segment.piece_size = piece;
    send_data(batch, segment, *range, now);
  } else if (record_.aborted) {
    send_bare(batch, reset());
    ++context_.counters.resets_sent;
    ending_ = Ending::kAbandoned;
  } else if (prompt_due_) {
    --segment.sequence;
    send_bare(batch, segment);
    prompted(now);
  } else {
    send_bare(batch, segment);
    receiver_.sent(false, now);
  }
}

void Connection::send_bare(Pieces& batch, Segment segment) {
  context_.identifications.number(segment, 0);
  append_segment(batch.tail(), segment);
}

void Connection::send_data(Pieces& batch, Segment& segment, Range range, Instant now) {
  const Offset end = std::min(range.end, record_.output.back());
  segment.sequence = to_wire(record_.handshake.local_isn, range.begin);
  if (range.end > end) segment.flags |= kFin;
  if (end == record_.output.back()) segment.flags |= kPsh;
  // A path may be narrower still.
  segment.may_be_cut = sender_.segment_size() == SegmentSize::kSmallest && end > range.begin;
  context_.identifications.number(segment, end - range.begin);
  append_headers(batch.tail(), segment, end - range.begin);
  record_.output.visit(range.begin, end, [&batch](ByteView piece, const SharedBytes* whole) {
    whole != nullptr ? batch.refer(whole->share(piece)) : batch.copy(piece);
  });
  context_.counters.bytes_out += end - range.begin;
  filing_.left_of_turn -= std::min<Offset>(filing_.left_of_turn, end - range.begin);
  if (sender_.sent(range, now)) ++context_.counters.retransmissions;
  receiver_.sent(true, now);
}

Segment Connection::syn_ack() const {
  const Handshake& handshake = record_.handshake;
  Segment segment = header();
  segment.sequence = handshake.local_isn;
  segment.flags |= kSyn;
  segment.window = std::min<size_t>(record_.edge, UINT16_MAX);
  segment.mss = segment_size_for(context_.mtu, segment.source.address);
  if (handshake.peer_scale) segment.window_scale = kWindowScale;
  segment.sack_permitted = handshake.sack;
  // The client times its SYN by the echo, and takes no measurement from a zero.
  if (segment.timestamps && segment.timestamps->echo == 0 && times_handshake_) {
    segment.timestamps->echo = handshake.timestamp.value_or(0);
  }
  return segment;
}

void Connection::prompted(Instant now) {
  prompt_due_ = false;
  prompted_at_ = now;
  if (prompts_ < UINT8_MAX) ++prompts_;
}

Instant Connection::progress_due(Instant now) const {
  const size_t bytes = sender_.acknowledged() - logged_acknowledgment_;
  const bool may_free_a_writer = bytes >= record_.output_floor() / 2;
  if (may_free_a_writer || (bytes > 0 && delivered())) return now;
  if (bytes > 0 || path_changed_) {
    return now + EventQueue::kLongestDelay;
  }
  return kNever;
}

void Connection::log_progress() {
  if (sender_.acknowledged() > logged_acknowledgment_) {
    logged_acknowledgment_ = sender_.acknowledged();
    context_.events.add(
        {record_.id, event::Acknowledged{logged_acknowledgment_, sender_.peer_window()}}, kNever);
  }
  if (std::exchange(path_changed_, false)) {
    logged_path_ = sender_.path(route_);
    context_.events.add({record_.id, logged_path_}, kNever);
  }
}

}  // namespace understudy::tcp
