// Actions lag behind events, so they may name a connection that has ended.
#include "tcp/table.h"

#include "tcp/sequence.h"

namespace understudy::tcp {
namespace {

constexpr size_t kEndingsRecalled = 64 * kKiB;
constexpr size_t kAddressesRecalled = 64 * kKiB;
// Keeps a SYN apart from the segments of a client that has sent no data, which end where it does.
constexpr uint64_t kSynMark = uint64_t{1} << 32;

}  // namespace

Table::Table(Reader description, uint64_t seed)
    : seed_(seed),
      ended_(seed, kEndingsRecalled),
      known_(seed, kAddressesRecalled),
      numbers_(seed) {
  if (!description.empty()) description(commons_);
  for (const auto& [flow, number] : std::exchange(commons_.ends.value, {})) {
    numbers_.note_end(word_of(flow_key(flow)), number);
  }
  while (!description.empty()) {
    auto row = std::make_unique<Row>();
    description(row->record);
    tally(row->record, 1);
    if (row->record.established) known_.add(host_of(row->record.handshake.peer.address), 0);
    const StreamId id = row->record.id;
    rows_[id] = std::move(row);
  }
}

uint64_t Table::word_of(const FlowKey& flow) const {
  if (flow.peer.is_v4()) return uint64_t{flow.peer.v4()} << 32 | flow.ports;
  return keyed_hash(seed_, flow.ports, flow.peer.high(), flow.peer.low());
}

Table::Row* Table::apply(const Event& event, Instant now) {
  commons_.apply(event);
  if (const auto* told = std::get_if<event::Told>(&event.what)) note_told(told->ended);
  if (event.id == 0) return nullptr;
  if (event.opens()) {
    tally((rows_[event.id] = std::make_unique<Row>())->record, 1);
  }
  Row* row = find(event.id);
  INVARIANT(row != nullptr);
  if (const auto* ended = std::get_if<event::Ended>(&event.what)) {
    INVARIANT(!row->control);
    erase(row->record, ended->how, now);
    return nullptr;
  }
  if (std::holds_alternative<event::Established>(event.what)) {
    known_.add(host_of(row->record.handshake.peer.address), 0);
  }
  return update(*row, event, now);
}

Table::Row* Table::apply(const Action& action, Instant now) {
  commons_.apply(action);
  Row* row = find(action.id);
  return row == nullptr ? nullptr : update(*row, action, now);
}

template <class Message>
Table::Row* Table::update(Row& row, const Message& message, Instant now) {
  tally(row.record, -1);
  row.record.apply(message);
  tally(row.record, 1);
  row.active_at = active_at_ = now;
  return &row;
}

void Table::tally(const Record& record, int step) {
  if (!record.established) half_open_ += step;
  if (record.delivered() && record.input.complete()) {
    in_time_wait_ += step;
  } else if (record.outbound) {
    outbound_ += step;
  }
}

void Table::note_end(const Record& record, Ending how) {
  if (!record.established) return;
  numbers_.note_end(word_of(flow_key(record.handshake)), record.last_number(how));
}

void Table::erase(const Record& record, Ending how, Instant now) {
  note_end(record, how);
  const Handshake& handshake = record.handshake;
  // A half-open connection's SYN may rightly come again.
  if (record.established) ended_.add(word_of(flow_key(handshake)), kSynMark | handshake.peer_isn);
  if (how == Ending::kClosed) {
    ended_.add(word_of(flow_key(handshake)),
               to_wire(handshake.peer_isn, record.input.acknowledgment()));
  } else if (!record.delivered() &&
             (how == Ending::kAbandoned || (how == Ending::kTimedOut && record.established))) {
    // All that one entry ends are kept, however many.
    while (abandoned_.size() >= kMostAbandoned && abandoned_.begin()->second.at != now) {
      abandoned_.erase(abandoned_.begin());
    }
    abandoned_[record.id] = {
        record.id, handshake, record.path.route, record.acknowledged, record.input.acknowledgment(),
        now};
  }
  tally(record, -1);
  rows_.erase(StreamId{record.id});
}

bool Table::recalls(const Segment& segment) const {
  const uint32_t end = segment.sequence + segment.length();
  return ended_.contains(word_of(flow_key(segment)),
                         segment.has(kSyn) ? kSynMark | segment.sequence : end);
}

}  // namespace understudy::tcp
