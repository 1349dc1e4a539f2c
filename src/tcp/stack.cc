// A Stack is a Table, and a Leader over it for as long as it leads.
#include "tcp/stack.h"

#include "tcp/leader.h"

namespace understudy::tcp {

struct Stack::State {
  Options options;
  Table table;
  Counters counters;
  std::unique_ptr<Leader> leader;

  template <class Message, class Visitor>
  void for_each(ByteView encoded, Visitor&& visit) const {
    const auto fetch = [this](StreamId id) {
      const Table::Row* row = table.find(id);
      if (leader) return prefetch(row);
      if (row != nullptr) prefetch(&row->record);
    };
    for_each_message<Message>(encoded, fetch, visit, options.version);
  }

  Leader& leading() const {
    INVARIANT(leader);
    return *leader;
  }
};

Stack::Stack(const Options& options, ByteView description)
    : state_(new State{options, Table(Reader(description, {}, options.version), options.seed)}) {
  INVARIANT(options.mtu >= SegmentSize::kDefault + kV4HeaderSize + kTcpHeaderSize);
}

Stack::~Stack() = default;

void Stack::apply_events(ByteView events, Instant now) {
  state_->for_each<Event>(events, [&](const Event& event) {
    Table::Row* row = state_->table.apply(event, now);
    if (state_->leader) state_->leader->on_committed(event, row, now);
  });
}

void Stack::apply_actions(const Actions& actions, Instant now) {
  auto output = actions.outputs.begin();
  state_->for_each<Action>(actions.encoded, [&](Action& action) {
    if (auto* large = std::get_if<action::LargeOutput>(&action.what)) {
      if (output == actions.outputs.end()) throw DecodeError("some output is missing");
      large->bytes = *output++;
    }
    Table::Row* row = state_->table.apply(action, now);
    if (state_->leader) state_->leader->on_action(action, row, now);
  });
}

void Stack::lead(Instant now) {
  follow();
  state_->leader = std::make_unique<Leader>(state_->options, state_->table, state_->counters, now);
}

void Stack::follow() {
  state_->leader.reset();
}

void Stack::receive_batch(ByteView packets, Route route, bool redelivered, Instant now,
                          Horizon horizon) {
  state_->leading().receive(packets, {route, redelivered, horizon}, now);
}

void Stack::excuse(std::optional<Route> route, Duration time) {
  state_->leading().excuse(route, time);
}

void Stack::note_stall(std::span<const Route> routes, Instant now) {
  state_->leading().note_stall(routes, now);
}

void Stack::note_return(std::span<const Route> routes, Instant now) {
  state_->leading().note_return(routes, now);
}

void Stack::note_backlog(Instant now) {
  state_->leading().note_backlog(now);
}

void Stack::probe_the_unheard() {
  state_->leading().probe_the_unheard();
}

void Stack::undo_back_offs() {
  state_->leading().undo_back_offs();
}

bool Stack::all_are_cut_off(std::span<const Route> open_routes) const {
  return state_->leading().all_are_cut_off(open_routes);
}

void Stack::admit_bulk(size_t room, size_t window, Instant now) {
  state_->leading().bulk().admit(room, window, now);
}

const WaitingBulk& Stack::waiting_bulk() const {
  return state_->leading().bulk().waiting();
}

bool Stack::awaits_resends() const {
  return state_->leading().awaits_resends();
}

bool Stack::hears_nobody() const {
  return state_->leading().hears_nobody();
}

bool Stack::has_newly_lost_output() const {
  return state_->leading().has_newly_lost_output();
}

bool Stack::awaits_acknowledgments() const {
  return std::ranges::any_of(state_->table.rows(), [](const auto& row) {
    const auto& connection = row.second->control;
    return connection && !row.second->record.released && connection->awaits_acknowledgment();
  });
}

Events Stack::abandon_all() const {
  INVARIANT(!state_->leader);
  Bytes events;
  for (const auto& [id, row] : state_->table.rows()) {
    Writer{events, nullptr, state_->options.version}(Event{id, event::Ended{Ending::kAbandoned}});
  }
  return {SharedBytes(std::move(events))};
}

void Stack::run_timers(Instant now, std::span<const Route> open_routes) {
  if (state_->leader) state_->leader->run_timers(now, open_routes);
}

size_t Stack::pending_event_bytes() const {
  return state_->leader ? state_->leader->pending_event_bytes() : 0;
}

bool Stack::events_are_urgent(Instant now) const {
  return state_->leader && state_->leader->events_are_urgent(now);
}

Events Stack::take_events() {
  return state_->leader ? state_->leader->take_events() : Events();
}

void Stack::transmit(const Outlet& outlet, Instant now) {
  if (state_->leader) state_->leader->transmit(outlet, now);
}

Instant Stack::deadline() const {
  return state_->leader ? state_->leader->deadline() : kNever;
}

void Stack::probe(const IpEndpoint& peer, Instant now) {
  state_->leading().probe(peer, now);
}

Reach Stack::reach_of(const IpEndpoint& peer) const {
  return state_->leading().reach_of(peer);
}

Horizon Stack::horizon() const {
  return state_->table.commons().last_id;
}

Stack::Counters Stack::counters() const {
  const Table& table = state_->table;
  Counters counters = state_->counters;
  counters.connections =
      table.rows().size() - table.half_open() - table.in_time_wait() - table.outbound();
  counters.outbound = table.outbound();
  counters.half_open = table.half_open();
  counters.listeners = listening_ports().size();
  return counters;
}

bool Stack::has_sessions() const {
  return std::ranges::any_of(state_->table.rows(), [](const auto& row) {
    return row.second->record.established && !row.second->record.released;
  });
}

std::vector<uint16_t> Stack::listening_ports() const {
  std::vector<uint16_t> ports;
  for (const auto& [port, state] : state_->table.commons().ports) {
    if (ports.empty() || ports.back() != port.number) ports.push_back(port.number);
  }
  return ports;
}

std::vector<std::string> Stack::addresses_without_listener() const {
  const auto& ports = state_->table.commons().ports;
  DualAddress rest = ports.empty() ? DualAddress() : state_->options.address;
  for (const auto& [port, state] : ports) (port.is_v6 ? rest.v6 : rest.v4).reset();
  return rest.texts();
}

bool Stack::listens(Port port) const {
  return state_->table.commons().ports.contains(port);
}

}  // namespace understudy::tcp
