// Whatever touches a connection ends in settle(), which files it in the right queues or ends it.
#include "tcp/leader.h"

#include "base/overloaded.h"
#include "tcp/negotiation.h"

namespace understudy::tcp {
namespace {

using Kind = Connection::Pool;
using Search = Connection::Search;

constexpr size_t kMaxOrphans = 65536;
constexpr size_t kMaxTimeWait = 32768;
constexpr size_t kMaxHeldStrays = 4096;
constexpr size_t kMaxWaitingEchoBytes = 64 * kKiB;
constexpr size_t kMaxWaitingResetBytes = 16 * kMiB;

// How long a gateway may take to pass on what queued for it in a stall.
constexpr Duration kLongestBacklog = 500ms;

// As long as Samba gives a client's TCP to acknowledge a lease break.
constexpr Duration kNewLoss = 6s;

constexpr uint16_t kProbePort = 65535;  // The runtime draws none as high.

// After a takeover, connections that were quiet for this long are told of it gradually, the latest
// first. Hardly any of them waits for that, and replies would queue behind it.
constexpr Duration kQuiet = 50ms;
constexpr size_t kAnnouncementsPerMillisecond = 64;

// Keeps the segment's end, which is all that an answer needs of its data. A SYN's data is ignored.
Segment without_payload(Segment segment) {
  if (!segment.has(kSyn)) segment.sequence += segment.payload.size();
  segment.payload = {};
  return segment;
}

}  // namespace

Leader::Leader(const Stack::Options& options, Table& table, Stack::Counters& counters, Instant now)
    : options_(options),
      table_(table),
      context_{table.commons(),
               counters,
               options.mtu,
               EventQueue(options.version),
               TimestampClock(table.commons(), now),
               Identifications(options.seed, now)},
      timers_(now),
      admission_(options.seed),
      echo_identifications_(~options.seed, now),
      flows_(table.rows().size(), options.seed),
      last_id_(table.commons().last_id),
      last_barrier_(table.commons().last_barrier),
      announce_at_(now) {
  context_.clock.advance(context_.events, now);
  first_barrier_ = barrier(now);
  inherit(now);
  for (const auto& [id, abandoned] : table.abandoned()) farewells_.add(abandoned, 0, now);
}

Leader::~Leader() {
  for (const auto& [id, row] : table_.rows()) row->control.reset();
}

Connection& Leader::adopt(Table::Row& row, bool inherited, Instant now) {
  flows_.add(row);
  return row.control.emplace(row.record, context_, inherited, now);
}

void Leader::inherit(Instant now) {
  const auto list_all = [this](const auto& emit) {
    for (const auto& [id, row] : table_.rows())
      emit([&row = row](Table::Row*& next) { next = row.get(); });
  };
  std::vector<std::pair<Instant, StreamId>> quiet;
  share_floors_among(table_.rows().size() - table_.in_time_wait());
  in_stages<Table::Row*>(list_all, prefetch<Table::Row>, [&](Table::Row* row) {
    const StreamId id = row->record.id;
    Connection& connection = adopt(*row, true, now);
    connection.note_idle_since(row->active_at == Instant() ? now : row->active_at);
    if (!row->record.established && table_.half_open() >= Admission::kCrowded) {
      unannounced_.push_back(id);
    } else if (row->active_at + kQuiet < table_.active_at()) {
      quiet.emplace_back(row->active_at, id);
    } else {
      connection.announce();
    }
    settle(connection, now);
  });
  std::ranges::sort(quiet);
  for (const auto& [active_at, id] : quiet) unannounced_.push_front(id);
}

void Leader::announce_some(Instant now) {
  announce_at_ = now + 1ms;
  for (size_t i = 0; i < kAnnouncementsPerMillisecond && !unannounced_.empty(); ++i) {
    if (Connection* connection = find(unannounced_.front())) {
      connection->announce();
      settle(*connection, now);
    }
    unannounced_.pop_front();
  }
}

bool Leader::announce_end(const Table::Abandoned& abandoned, unsigned tries) {
  const Handshake& handshake = abandoned.handshake;
  if (flows_.contains(flow_key(handshake)) || dialer_.contains(flow_key(handshake))) {
    note_told(abandoned.id);
    return false;
  }
  const Segment reset{handshake.local, handshake.peer,
                      to_wire(handshake.local_isn, abandoned.acknowledged),
                      to_wire(handshake.peer_isn, abandoned.received), kRst | kAck};
  Segment probe = reset;
  --probe.sequence;
  probe.flags = kAck;
  if (handshake.timestamp) probe.timestamps = {context_.clock.value(handshake)};
  std::vector<Route> routes;
  if (tries > 0) routes = routes_besides(abandoned.route, tries - 1);
  routes.push_back(abandoned.route);
  for (const Route route : routes) {
    send_loose(reset, route);
    send_loose(probe, route);
  }
  // If its own gateway is away, that one's return begins them again.
  if (tries + 1 == Farewells::kMostTries && std::ranges::count(open_routes_, abandoned.route) > 0) {
    note_told(abandoned.id);
  }
  return true;
}

void Leader::note_told(StreamId id) {
  table_.note_told(id);
  context_.events.add_hint(0, event::Told{id}, timers_run_at_);
}

Connection* Leader::find(StreamId id) const {
  Table::Row* row = table_.find(id);
  return row != nullptr && row->control ? &*row->control : nullptr;
}

void Leader::on_committed(const Event& event, Table::Row* row, Instant now) {
  if (row == nullptr) {
    const auto ended = table_.abandoned().find(event.id);
    if (ended != table_.abandoned().end()) farewells_.add(ended->second, 1, now);
    return;
  }
  if (event.opens()) {
    Connection& connection = adopt(*row, false, now);
    if (stalled_dials_.contains(row->record.handshake.flow())) connection.on_stall(now);
  }
  if (row->control && row->control->on_committed(event, now)) settle(*row->control, now);
}

void Leader::on_action(const Action& action, Table::Row* row, Instant now) {
  if (action.id == 0) {
    return std::visit(Overloaded{
                          [&](const action::Passed& passed) { on_passed(passed.serial, now); },
                          [&](const action::Dial& wanted) { dial(wanted, now); },
                          [&](const action::DialOver& over) {
                            dialer_.remove(flow_key(over.flow));
                            stalled_dials_.erase(over.flow);
                          },
                          [](const auto&) {},
                      },
                      action.what);
  }
  if (row == nullptr || !row->control) return;
  row->control->on_action(action, now);
  settle(*row->control, now);
}

void Leader::receive(ByteView packets, Delivery delivery, Instant now) {
  context_.clock.advance(context_.events, now);
  const auto parse_all = [packets](const auto& emit) {
    for_each_packet(packets, [&emit](ByteView packet) {
      emit([packet](Packet& next) { new (&next) Packet(parse_packet(packet)); });
    });
  };
  const auto fetch = [this](const Packet& packet) {
    const auto* segment = std::get_if<Segment>(&packet);
    if (segment == nullptr) return;
    if (Table::Row* row = flows_.guess(flow_key(*segment))) prefetch(row);
  };
  in_stages<Packet>(parse_all, fetch, [&](const Packet& packet) {
    ++context_.counters.packets_in;
    if (!receive_packet(packet, delivery, now)) ++context_.counters.packets_dropped;
  });
}

bool Leader::receive_packet(const Packet& packet, Delivery delivery, Instant now) {
  const auto is_ours = [this](const IpAddress& local, const IpAddress& peer) {
    return options_.address.contains(local) && peer != local && peer.is_unicast();
  };
  return std::visit(
      Overloaded{
          [&](const Segment& segment) {
            return is_ours(segment.destination.address, segment.source.address) &&
                   context_.events.size() < kMaxPendingEventBytes &&
                   receive_segment(segment, delivery, now);
          },
          [&](const EchoRequest& request) {
            return is_ours(request.destination, request.source) &&
                   receive_echo(request, delivery.route);
          },
          [&](const TooBig& report) {
            return is_ours(report.source.address, report.destination.address) &&
                   receive_too_big(report, now);
          },
          [&](const Datagram& datagram) {
            return is_ours(datagram.destination.address, datagram.source.address) &&
                   courier_.receive(datagram, now);
          },
          [&](const Unreachable& report) {
            return is_ours(report.source.address, report.destination.address) &&
                   !delivery.redelivered &&
                   (report.sequence ? dialer_.receive(report, now) : courier_.receive(report, now));
          },
          [](std::monostate) { return false; },
      },
      packet);
}

bool Leader::receive_segment(const Segment& segment, Delivery delivery, Instant now) {
  const Route route = delivery.route;
  const bool redelivered = delivery.redelivered;
  context_.counters.bytes_in += segment.payload.size();
  // A gateway may hold a SYN for longer than its connection lasted.
  if (redelivered && segment.opens() && table_.recalls(segment)) return false;
  Table::Row* const row = flows_.find(flow_key(segment));
  if (row == nullptr && flows_.is_opening(flow_key(segment))) return false;
  if (row == nullptr && dialer_.contains(flow_key(segment))) {
    const auto connected = dialer_.receive(segment, delivery, now);
    if (connected) log_opening(*connected, now);
    return true;
  }
  if (row == nullptr) return receive_stray(segment, route, redelivered, now);

  Connection& connection = *row->control;
  if (segment.opens() && connection.is_superseded_by(segment)) {
    end(connection, Ending::kClosed, now);
    return open(segment, route, now);
  }
  if (connection.disowns(segment)) return receive_stray(segment, route, redelivered, now);
  if (connection.may_predate(segment, delivery)) return false;
  if (connection.pool() == Kind::kHalfOpen && !segment.has(kRst) && !make_room_for_one(now)) {
    return false;
  }
  const Route outlet_before = connection.outlet();
  seek_client(connection, connection.receive(segment, route, redelivered, now), route, now);
  if (connection.outlet() != outlet_before) Scheduler::remove(connection);
  settle(connection, now);
  return true;
}

// Only the barrier can tell us that we still lead, and know of every port and connection.
bool Leader::receive_stray(const Segment& segment, Route route, bool redelivered, Instant now) {
  if (segment.opens() && open(segment, route, now)) return true;
  if (segment.has(kRst)) {
    if (const auto told = farewells_.remove(flow_key(segment))) note_told(*told);
  }
  const bool closed = context_.commons.port_state(segment.destination) == PortState::kClosed;
  if (segment.has(kRst) || held_.size() >= kMaxHeldStrays) return false;
  // RFC 9293, 3.10.7.2: an open port ignores whatever acknowledges nothing.
  if (!closed && !segment.has(kAck)) return false;
  if (!segment.opens() && (redelivered || table_.recalls(segment))) return false;
  held_.push_back({barrier(now), without_payload(segment), route, redelivered});
  return true;
}

bool Leader::receive_too_big(const TooBig& report, Instant now) {
  Table::Row* const row = flows_.find(flow_key(report.destination, report.source.port));
  if (row == nullptr) return false;
  row->control->on_too_big(report, now);
  settle(*row->control, now);
  return true;
}

bool Leader::receive_echo(const EchoRequest& request, Route route) {
  Bytes reply;
  append_echo_reply(reply, request, echo_identifications_.take(request.source.v4(), 1));
  return scheduler_.add_loose(route, std::move(reply), kMaxWaitingEchoBytes);
}

bool Leader::open(const Segment& syn, Route route, Instant now) {
  if (context_.commons.port_state(syn.destination) != PortState::kOpen) return false;
  if (!make_room_for_one(now)) return false;
  Pool& half_open = pool(Kind::kHalfOpen);
  if (half_open.size >= Admission::kCrowded &&
      now - half_open.members.front().filing().since >= Admission::kGrace) {
    give_up(half_open.members.front(), now);
  }
  if (!admission_.admits(syn, table_, half_open.size + flows_.opening(), flows_.size()))
    return false;
  const uint32_t isn = table_.initial_number(flow_key(syn), now);
  log_opening(event::Opened{negotiate(syn, isn, context_.mtu), route}, now);
  return true;
}

template <class Opening>
void Leader::log_opening(Opening opening, Instant now) {
  flows_.expect(flow_key(opening.handshake));
  share_floors_among(holders());
  opening.handshake.set_floor(context_.floor);
  context_.events.add({++last_id_, opening}, now);
}

void Leader::share_floors_among(size_t connections) {
  context_.floor = context_.commons.floors.value.among(connections);
}

// Half-open connections hold nothing yet, so a flood of them shuts nobody out.
bool Leader::make_room_for_one(Instant now) {
  const Floors& floors = context_.commons.floors.value;
  Pool& orphans = pool(Kind::kOrphan);
  for (;;) {
    const size_t open = holders() - flows_.opening() - pool(Kind::kHalfOpen).size;
    if (floors.admit_one_beside(open)) return true;
    if (orphans.size == 0 || !orphans.members.front().has_said_all()) {
      if (!std::exchange(was_crowded_, true))
        context_.events.add_hint(0, event::Crowded{open}, now);
      return false;
    }
    give_up(orphans.members.front(), now);
  }
}

// Until this leader has caught up, it cannot tell which dials the last one saw to their end.
void Leader::dial(const action::Dial& dial, Instant now) {
  if (context_.catching_up) return;
  if (Table::Row* last = flows_.find(flow_key(dial.flow));
      last != nullptr && last->record.gives_way()) {
    end(*last->control, Ending::kClosed, now);
  }
  if (!flows_.contains(flow_key(dial.flow))) return dialer_.add(dial, now);
  context_.events.add({0, event::DialFailed{dial.flow, dial.isn, Failure::kPortsInUse}}, now);
}

void Leader::probe(const IpEndpoint& peer, Instant now) {
  const std::optional<IpAddress>& own = options_.address.facing(peer.address);
  if (!own) return;
  const Flow flow{{*own, kProbePort}, peer};
  if (flows_.contains(flow_key(flow)) || dialer_.contains(flow_key(flow))) return;
  dialer_.probe(flow, table_.initial_number(flow_key(flow), now), now);
}

void Leader::settle(Connection& connection, Instant now) {
  if (const std::optional<Ending> how = connection.ending()) {
    return how == Ending::kTimedOut ? give_up(connection, now) : end(connection, *how, now);
  }
  if (connection.pool() != connection.filing().pool) file(connection, connection.pool(), now);
  if (const Instant due = connection.progress_due(now); due != kNever) {
    context_.events.hasten(due);
    if (!connection.Link<ToLog>::is_linked()) {
      to_log_.push_back(connection);
      ++to_log_size_;
    }
  }
  if (connection.wants_to_send()) {
    scheduler_.add(connection);
  } else {
    Scheduler::remove(connection);
  }
  timers_.set(connection, connection.deadline());
}

void Leader::file(Connection& connection, Kind kind, Instant now) {
  Connection::Filing& filing = connection.filing();
  if (filing.pool != Kind::kNone) {
    connection.Link<InPool>::unlink();
    --pool(filing.pool).size;
  }
  filing = {.pool = kind, .since = now};
  if (kind == Kind::kNone) return;
  pool(kind).members.push_back(connection);
  ++pool(kind).size;
}

void Leader::trim_pools(Instant now) {
  for (Pool& waiting = pool(Kind::kTimeWait); waiting.size > kMaxTimeWait;) {
    give_up(waiting.members.front(), now);
  }
  for (Pool& orphans = pool(Kind::kOrphan); orphans.size > kMaxOrphans;) {
    give_up(orphans.members.front(), now);
  }
}

void Leader::end(Connection& connection, Ending how, Instant now) {
  const Record& record = connection.record();
  const bool awaited = record.established && !record.released;
  context_.bulk.drop(record.id);
  context_.events.add({record.id, event::Ended{how}},
                      awaited ? now : now + EventQueue::kLongestDelay);
  file(connection, Kind::kNone, now);
  table_.note_end(record, how);
  Table::Row& row = *table_.find(record.id);
  flows_.remove(row);
  row.control.reset();
}

void Leader::give_up(Connection& connection, Instant now) {
  // RFC 9293, 3.10.7.4: a reset would let the client's TCP discard what is still to be read.
  if (connection.has_said_all()) return end(connection, Ending::kClosed, now);
  // The decision is this leader's own, so the client hears of it only once it is committed.
  if (connection.pool() != Kind::kHalfOpen) {
    held_.push_back({barrier(now), connection.reset(), connection.outlet()});
    for (const Route route : routes_besides(connection.outlet(), connection.count_search())) {
      held_.push_back({barrier(now), connection.reset(), route});
    }
  }
  end(connection, Ending::kTimedOut, now);
}

// An entry commits as a whole, so one barrier serves all that is in it.
uint64_t Leader::barrier(Instant now) {
  if (!std::exchange(barrier_is_pending_, true)) {
    context_.events.add({0, event::Barrier{++last_barrier_}}, now);
  }
  return last_barrier_;
}

void Leader::on_passed(uint64_t serial, Instant now) {
  if (serial == first_barrier_) {
    context_.catching_up = false;
    for (const auto& [flow, wanted] : context_.commons.dials) dial(wanted, now);
    for (const StreamId id : std::exchange(context_.acknowledged_early, {})) {
      if (Connection* connection = find(id)) {
        connection->on_caught_up(now);
        settle(*connection, now);
      }
    }
  }
  for (; !held_.empty() && held_.front().barrier <= serial; held_.pop_front()) {
    release(held_.front(), now);
  }
}

void Leader::release(const Held& held, Instant now) {
  Segment reset = held.segment;
  if (!reset.has(kRst)) {
    const Segment& stray = held.segment;
    if (dialer_.contains(flow_key(stray)) || flows_.is_opening(flow_key(stray))) return;
    const Table::Row* row = flows_.find(flow_key(stray));
    if (row != nullptr && !row->control->disowns(stray)) return;
    if (stray.opens() && context_.commons.port_state(stray.destination) != PortState::kClosed) {
      open(stray, held.route, now);
      return;
    }
    if (held.redelivered || (!stray.opens() && table_.recalls(stray))) return;
    reset = reset_for(stray);
    // One other gateway at a time, which bounds what a scan draws. The client will try again.
    if (!open_routes_.empty()) {
      const Route other = open_routes_[strays_++ % open_routes_.size()];
      if (other != held.route) send_loose(reset, other);
    }
  }
  send_loose(reset, held.route);
}

void Leader::send_loose(Segment segment, Route route) {
  context_.identifications.number(segment, 0);
  Bytes packet;
  append_segment(packet, segment);
  if (scheduler_.add_loose(route, std::move(packet), kMaxWaitingResetBytes) && segment.has(kRst)) {
    ++context_.counters.resets_sent;
  }
}

void Leader::tell_those_on(std::span<const Route> routes, void (Connection::*news)(Instant),
                           Instant now) {
  for (const auto& [id, row] : table_.rows()) {
    if (!row->control || std::ranges::count(routes, row->control->route()) == 0) continue;
    (*row->control.*news)(now);
    settle(*row->control, now);
  }
}

void Leader::note_backlog(Instant now) {
  context_.backlog_ends = now + kLongestBacklog;
}

void Leader::note_stall(std::span<const Route> routes, Instant now) {
  tell_those_on(routes, &Connection::on_stall, now);
  note_backlog(now);
  for (const auto& [flow, dial] : context_.commons.dials) stalled_dials_.insert(flow);
}

void Leader::note_return(std::span<const Route> routes, Instant now) {
  tell_those_on(routes, &Connection::on_return, now);
  note_backlog(now);
  // A client that seems idle may have sent what was lost.
  for (const auto& [id, row] : table_.rows()) {
    if (!row->control || !row->control->is_unprobed()) continue;
    if (std::ranges::count(routes, row->control->route()) > 0) unannounced_.push_back(id);
  }
  for (const auto& [id, abandoned] : table_.abandoned()) {
    if (std::ranges::count(routes, abandoned.route) > 0) farewells_.add(abandoned, 0, now);
  }
}

bool Leader::all_are_cut_off(std::span<const Route> open_routes) const {
  return context_.none_is_heard && std::ranges::none_of(table_.rows(), [&](const auto& row) {
           const auto& connection = row.second->control;
           return connection && !row.second->record.released &&
                  std::ranges::count(open_routes, connection->route()) > 0;
         });
}

void Leader::probe_the_unheard() {
  for (const auto& [id, row] : table_.rows()) {
    const auto& connection = row->control;
    if (connection && connection->is_unheard())
      send_loose(connection->probe(), connection->outlet());
  }
}

// Each report that the oldest segment did not arrive halves the client's timer.
void Leader::undo_back_offs() {
  constexpr int kMostDoublings = 15;  // Linux then gives up.
  for (const StreamId id : context_.awaited_resends) {
    const Connection& connection = *table_.find(id)->control;
    const Segment ours = connection.probe();
    Bytes report;
    // Over IPv6, Linux heeds no other kind.
    append_unreachable(
        report, {ours.destination, ours.source, ours.acknowledgment, Unreachable::What::kNetwork});
    for (int left = kMostDoublings; left > 0; --left)
      scheduler_.add_loose(connection.outlet(), report, kMaxWaitingResetBytes);
  }
}

std::vector<Route> Leader::routes_besides(Route own, size_t search) const {
  constexpr size_t kRoutesAtOnce = 4;
  const size_t first = search * kRoutesAtOnce;
  std::vector<Route> others;
  for (size_t i = 0; i < std::min(kRoutesAtOnce, open_routes_.size()); ++i) {
    const Route route = open_routes_[(first + i) % open_routes_.size()];
    if (route != own) others.push_back(route);
  }
  return others;
}

// A client that only receives never shows that it has moved to another gateway, but its answer to
// a probe does. Its own route gets every resend meanwhile.
void Leader::seek_client(Connection& connection, Search search, Route heard_on, Instant now) {
  if (search == Search::kNone) return;
  if (search == Search::kCopy) {
    const Route outlet = connection.outlet();
    if (heard_on != outlet) send_loose(connection.bare(), heard_on);
    for (const Route route : routes_besides(outlet, connection.count_search())) {
      if (route != heard_on) send_loose(connection.bare(), route);
    }
    return;
  }
  const std::vector<Route> probed = routes_besides(connection.route(), connection.count_search());
  for (const Route route : probed) send_loose(connection.probe(), route);
  if (connection.outlet() != connection.route()) Scheduler::remove(connection);
  connection.on_sought(probed, now);
}

void Leader::run_timers(Instant now, std::span<const Route> open_routes) {
  timers_run_at_ = now;
  share_floors_among(holders());
  open_routes_.assign(open_routes.begin(), open_routes.end());
  while (TimerWheel::Timer* timer = timers_.pop(now)) {
    auto& connection = static_cast<Connection&>(*timer);
    const bool had_timed_out = connection.has_timed_out();
    Search search = connection.run_timers(now);
    if (!had_timed_out && connection.has_timed_out())
      timed_out_.emplace_back(connection.record().id, now);
    // Stand-ins may pass on just enough that the detour never seems to fail.
    if (connection.outlet() != connection.route() && !open_routes_.empty() &&
        std::ranges::count(open_routes_, connection.outlet()) == 0) {
      search = Search::kProbe;
    }
    // A flood's handshakes are not worth more packets.
    if (connection.pool() != Kind::kHalfOpen || pool(Kind::kHalfOpen).size < Admission::kCrowded) {
      seek_client(connection, search, connection.route(), now);
    }
    settle(connection, now);
  }
  for (; !timed_out_.empty(); timed_out_.pop_front()) {
    const auto [id, since] = timed_out_.front();
    const Connection* connection = find(id);
    if (connection != nullptr && connection->has_timed_out() && now - since < kNewLoss) break;
  }
  dialer_.run_timers(now);
  courier_.run_timers(now);
  farewells_.run_timers(now);
  if (announce_at_ <= now) announce_some(now);
  trim_pools(now);
}

size_t Leader::pending_event_bytes() const {
  constexpr size_t kUsualProgressSize = 12;
  return context_.events.size() + to_log_size_ * kUsualProgressSize;
}

Events Leader::take_events() {
  to_log_.clear_and_dispose([](Connection* connection) { connection->log_progress(); });
  to_log_size_ = 0;
  barrier_is_pending_ = false;
  courier_.on_events_taken();
  return context_.events.take();
}

void Leader::transmit(const Stack::Outlet& outlet, Instant now) {
  courier_.transmit(outlet, now);
  const size_t loose = scheduler_.run(outlet, [&](Connection& connection, Pieces& batch) {
    context_.clock.advance(context_.events, now);
    connection.send(batch, now);
    ++context_.counters.packets_out;
    settle(connection, now);
  });
  context_.counters.packets_out += loose;
}

Instant Leader::deadline() const {
  if (scheduler_.ready()) return Instant();
  Instant deadline = std::min(
      {timers_.deadline(), dialer_.deadline(), courier_.deadline(), farewells_.deadline()});
  if (!unannounced_.empty()) deadline = std::min(deadline, announce_at_);
  // Events that are overdue wait for the log to take them, not for a time.
  const Instant events_due = context_.events.due();
  return events_due > timers_run_at_ ? std::min(deadline, events_due) : deadline;
}

}  // namespace understudy::tcp
