// An acknowledgment is owed at once for anything unusual, and otherwise waits to ride on the reply.
#include "tcp/receiver.h"

#include "base/error.h"

namespace understudy::tcp {
namespace {

// Enough for the largest window with every tenth segment lost.
constexpr size_t kMaxIslands = 512;
constexpr size_t kMaxDuplicatesOwed = 64;

// The news that a shut window has opened is repeated until the client uses it. A gateway may crash
// with the first copy, and the client's own probes may have backed off to minutes.
constexpr uint8_t kReopeningRepeats = 4;
constexpr Duration kReopeningInterval = 400ms;
constexpr size_t kAsGoodAsShut = 1460;

// The first offset from `least` on that has this low half.
Offset offset_from(Offset least, uint32_t low) {
  return least + static_cast<uint32_t>(low - least);
}

}  // namespace

Receiver::Receiver(const Record& record)
    : record_(record),
      logged_(record.input),
      granted_(record.edge),
      acknowledged_(record.input.acknowledgment()),
      advertised_edge_(record.edge),
      had_islands_(!record.input.islands().empty()) {
  if (handshake_is_unconfirmed()) timestamp_ = record.handshake.timestamp;
}

bool Receiver::handshake_is_unconfirmed() const {
  return record_.outbound && record_.acknowledged == 0 && logged_.acknowledgment() == 0;
}

Alleged Receiver::offset_of(uint32_t sequence) const {
  return from_wire(record_.handshake.peer_isn, sequence, acknowledged_);
}

bool Receiver::acceptable(Alleged at, size_t length) const {
  return at + alleged(length) >= alleged(acknowledged_) && at <= alleged(record_.edge) + 1;
}

bool Receiver::is_probe(const Segment& segment, Alleged at) const {
  return segment.length() <= 1 && (at + 1 == alleged(record_.input.acknowledgment()) ||
                                   (segment.length() == 1 && at >= alleged(record_.edge)));
}

// The client's reset follows either the last thing that it sent, or our last acknowledgment.
Receiver::Match Receiver::match_reset(Alleged at) const {
  for (const Offset exact :
       {acknowledged_, logged_.acknowledgment(), logged_.next(), logged_.highest()}) {
    if (at == alleged(exact)) return Match::kExact;
  }
  return acceptable(at, 0) ? Match::kInWindow : Match::kOutside;
}

bool Receiver::is_stale(const Segment& segment, Instant now) const {
  // The RFC's 24 days suit a clock of milliseconds, but Linux may count microseconds.
  constexpr Duration kTimestampLife = 35min;
  return timestamp_ && segment.timestamps && precedes(segment.timestamps->value, *timestamp_) &&
         now - timestamp_at_ < kTimestampLife;
}

bool Receiver::is_superseded_by(const Segment& syn) const {
  if (syn.sequence == record_.handshake.peer_isn) return false;
  return offset_of(syn.sequence) >= alleged(logged_.acknowledgment()) ||
         (timestamp_ && syn.timestamps && precedes(*timestamp_, syn.timestamps->value));
}

// RFC 7323, 4.3, except for a copy that came while the first awaited its commit. The first one's
// echo tells the client that the copy was needless (RFC 3522), and it restores its congestion
// window.
void Receiver::note_timestamp(const Segment& segment, Alleged at, Instant now) {
  const bool needless =
      at + segment.length() > alleged(acknowledged_) && at < alleged(logged_.next());
  if (at <= alleged(acknowledged_) && !needless) echo(segment, now);
}

void Receiver::echo(const Segment& segment, Instant now) {
  if (!record_.handshake.timestamp || !segment.timestamps || is_stale(segment, now)) return;
  if (handshake_is_unconfirmed() && segment.length() == 0) return;
  timestamp_ = segment.timestamps->value;
  timestamp_at_ = now;
}

// What comes through another gateway is as good as an answer: it was not held up. So is a probe,
// since its sender has nothing in flight to time.
void Receiver::note_answer(const Segment& segment, bool is_as_good, Instant now) {
  if (!stall_probe_.unanswered()) return;
  if (!is_as_good && !(stall_probe_.asked() && segment.length() == 0)) return;
  stall_probe_.on_answer(logged_.next());
  // A peer that answers relies on no SYN cookie, so it needs no echo, and times none of zero.
  if (handshake_is_unconfirmed()) timestamp_.reset();
  echo(segment, now);
}

// RFC 6093: the pointer names the byte after the urgent one. As on Linux, it comes too late for a
// byte that has already arrived in order.
void Receiver::note_urgent(const Segment& segment, Alleged at, EventQueue& events,
                           Instant now) const {
  const Alleged mark = at + std::max(segment.urgent_pointer - 1, 0);
  if (mark < alleged(logged_.next()) || logged_.complete()) return;
  events.add({record_.id, event::Urgent{Offset(mark)}}, now);
}

void Receiver::take(const Segment& segment, Alleged at, bool redelivered, EventQueue& events,
                    BulkQueue& bulk, Instant now) {
  const Alleged end = at + alleged(segment.payload.size());
  const Alleged committed = alleged(record_.input.next());
  if (at + segment.length() <= alleged(record_.input.acknowledgment())) {
    return redelivered ? owe_acknowledgment() : report_repeat(at, segment.length());
  }
  const Offset limit = logged_.fin().value_or(record_.edge);
  const Range range{Offset(std::max(at, committed)), Offset(std::clamp<Alleged>(end, 0, limit))};
  // What cannot be taken, and what we hold already beyond a hole, changes nothing in the log.
  const bool held = range.begin < range.end && !record_.input.first_gap_in(range);
  if (held && !redelivered) {
    repeated_ = range;
    note_recent(range);
  }
  if (held || end > alleged(limit)) owe_acknowledgment();

  if (logged_.islands().size() >= kMaxIslands && range.begin > logged_.next() &&
      !logged_.island_touching(range)) {
    return owe_acknowledgment();
  }
  while (const std::optional<Range> gap = logged_.first_gap_in(range)) {
    const ByteView bytes = segment.payload.subspan(alleged(gap->begin) - at, gap->size());
    bulk.add(record_.id, {gap->begin, bytes}, gap->begin - Offset(committed), now);
    logged_.add(*gap);
  }
  if (segment.has(kFin) && !logged_.fin() && end <= alleged(limit) &&
      end >= alleged(logged_.highest())) {
    events.add({record_.id, event::Fin{Offset(end)}}, now);
    logged_.add_fin(end);
  }
}

void Receiver::report_repeat(Alleged at, size_t length) {
  const Offset end = at + length;
  if (at >= 0 && end <= record_.input.acknowledgment()) repeated_ = {Offset(at), end};
  owe_acknowledgment();
}

size_t Receiver::room_to_grant(size_t buffer) const {
  const Offset edge = record_.consumed + buffer;
  const size_t step = record_.awaited() > 0 ? 1 : window_step(buffer);
  return edge < granted_ + step || logged_.complete() ? 0 : edge - granted_;
}

void Receiver::grant(size_t bytes, EventQueue& events, Instant now) {
  if (bytes == 0) return;
  const Offset edge = granted_ += bytes;
  // While the client has ample room, the news can wait for other events.
  const bool ample = record_.edge - logged_.next() > (edge - logged_.next()) / 4 * 3;
  events.add({record_.id, event::Granted{edge}}, ample ? now + EventQueue::kLongestDelay : now);
}

void Receiver::note_recent(Range range) {
  const Range island = record_.input.island_touching(range).value_or(range);
  const auto same = std::find_if(recent_.begin(), recent_.end() - 1, [&](uint32_t low) {
    return offset_from(island.begin, low) < island.end;
  });
  std::rotate(recent_.begin(), same, same + 1);
  recent_.front() = static_cast<uint32_t>(range.begin);
}

void Receiver::on_data_committed(Range range, size_t mss, Instant now) {
  const Arrivals& input = record_.input;
  delay_.on_data(now);
  reopenings_owed_ = 0;
  reopening_is_unused_ = false;
  if (range.begin > input.next()) {
    note_recent(range);
    if (record_.handshake.sack) {
      owed_ = true;
    } else {
      // Such a client counts duplicates, so it gets one for each segment that it sent.
      const size_t segments = (range.size() + mss - 1) / mss;
      duplicates_owed_ = std::min(duplicates_owed_ + segments, kMaxDuplicatesOwed);
    }
  } else if (had_islands_ || input.complete() || input.next() - acknowledged_ >= 2 * mss) {
    owed_ = true;
    duplicates_owed_ = 0;
  } else {
    acknowledge_at_ = std::min(acknowledge_at_, now + delay_.value());
  }
  had_islands_ = !input.islands().empty();
}

// As on Linux, an update goes by itself only if it at least doubles the window.
void Receiver::offer_window() {
  const Offset next = record_.input.next();
  const size_t left = advertised_edge_ - std::min(advertised_edge_, next);
  owed_ |= window() > 2 * left;
}

void Receiver::repeat_reopening(Instant now) {
  if (!reopening_is_unused_) return;
  reopenings_owed_ = kReopeningRepeats;
  acknowledge_at_ = now;
}

bool Receiver::run_timers(Instant now) {
  if (stall_probe_.run_timers(now) && !handshake_is_unconfirmed()) timestamp_.reset();
  if (acknowledge_at_ > now) return false;
  acknowledge_at_ = kNever;
  owe_acknowledgment();
  if (reopenings_owed_ == 0) {
    delay_.on_expiry();
    return false;
  }
  --reopenings_owed_;
  return true;
}

// A client that has sent its FIN has no more use for its timer.
bool Receiver::withholds() const {
  return stall_probe_.withholds(record_.input.next()) && !logged_.fin() && !record_.aborted;
}

uint16_t Receiver::window_field() const {
  const size_t room = record_.edge - std::min(record_.edge, record_.input.acknowledgment());
  return std::min<size_t>(record_.handshake.peer_scale ? room >> kWindowScale : room, UINT16_MAX);
}

size_t Receiver::window() const {
  return size_t{window_field()} << (record_.handshake.peer_scale ? kWindowScale : 0);
}

void Receiver::describe(Segment& segment) const {
  segment.flags |= kAck;
  segment.acknowledgment = to_wire(record_.handshake.peer_isn, record_.input.acknowledgment());
  segment.window = window_field();
  // A new leader has nothing to echo yet. Clients take no measurement from a zero.
  if (segment.timestamps) segment.timestamps->echo = timestamp_.value_or(0);
  if (record_.handshake.sack && (had_islands_ || repeated_.size() > 0)) add_sacks(segment);
}

// RFC 2018, 4: the islands that grew last come first. RFC 2883 puts a duplicate before them.
void Receiver::add_sacks(Segment& segment) const {
  const auto block_of = [this](Range range) {
    return SackBlock{to_wire(record_.handshake.peer_isn, range.begin),
                     to_wire(record_.handshake.peer_isn, range.end)};
  };
  if (repeated_.size() > 0) segment.sacks[segment.sack_count++] = block_of(repeated_);
  const auto first = segment.sacks.begin() + segment.sack_count;
  const auto add = [&](Range island) {
    const auto end = segment.sacks.begin() + segment.sack_count;
    const bool room = segment.sack_count < (segment.timestamps ? 3 : 4);
    if (room && std::find(first, end, block_of(island)) == end) {
      segment.sacks[segment.sack_count++] = block_of(island);
    }
  };
  for (const uint32_t low : recent_) {
    const Offset offset = offset_from(record_.input.next(), low);
    if (const auto island = record_.input.island_touching({offset, offset})) add(*island);
  }
  const std::vector<Range>& islands = record_.input.islands();
  std::for_each_n(islands.rbegin(), std::min(islands.size(), segment.sacks.size()), add);
}

void Receiver::sent(bool carried_data, Instant now) {
  if (carried_data) delay_.on_reply(now);
  // A client counts only a bare acknowledgment that tells it nothing new as a duplicate.
  const Offset acknowledgment = record_.input.acknowledgment();
  INVARIANT(acknowledgment >= acknowledged_);
  if (duplicates_owed_ > 0 && !carried_data && acknowledgment == acknowledged_) --duplicates_owed_;
  if (advertised_edge_ < acknowledgment + kAsGoodAsShut && window() >= kAsGoodAsShut &&
      !logged_.complete()) {
    reopenings_owed_ = kReopeningRepeats;
    reopening_is_unused_ = true;
  }
  acknowledged_ = acknowledgment;
  advertised_edge_ = acknowledged_ + window();
  acknowledge_at_ = reopenings_owed_ > 0 ? now + kReopeningInterval : kNever;
  stall_probe_.on_acknowledgment_sent();
  owed_ = false;
  repeated_ = {};
}

}  // namespace understudy::tcp
