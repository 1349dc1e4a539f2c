// All that a Stack has only while it leads: control blocks, timers, send queues, and the packets
// that belong to no connection.
#pragma once

#include <deque>

#include "tcp/admission.h"
#include "tcp/farewells.h"
#include "tcp/flows.h"
#include "tcp/outbound.h"
#include "tcp/scheduler.h"
#include "tcp/table.h"

namespace understudy::tcp {

class Leader {
 public:
  Leader(const Stack::Options& options, Table& table, Stack::Counters& counters, Instant now);
  ~Leader();

  // These follow the table's own apply(), and take the row that it returned.
  void on_committed(const Event& event, Table::Row* row, Instant now);
  void on_action(const Action& action, Table::Row* row, Instant now);

  // As in Stack.
  void receive(ByteView packets, Delivery delivery, Instant now);
  void excuse(std::optional<Route> route, Duration time) {
    (route ? context_.excused[*route] : context_.excused_everywhere) += time;
  }
  void note_backlog(Instant now);
  void note_stall(std::span<const Route> routes, Instant now);
  void note_return(std::span<const Route> routes, Instant now);
  BulkQueue& bulk() { return context_.bulk; }
  void run_timers(Instant now, std::span<const Route> open_routes);
  bool awaits_resends() const {
    return context_.none_is_heard || !context_.awaited_resends.empty();
  }
  bool hears_nobody() const { return context_.none_is_heard; }
  bool has_newly_lost_output() const { return !timed_out_.empty(); }
  void probe_the_unheard();
  void undo_back_offs();
  bool all_are_cut_off(std::span<const Route> open_routes) const;
  size_t pending_event_bytes() const;
  bool events_are_urgent(Instant now) const { return context_.events.due() <= now; }
  Events take_events();
  void transmit(const Stack::Outlet& outlet, Instant now);
  Instant deadline() const;
  void probe(const IpEndpoint& peer, Instant now);
  Reach reach_of(const IpEndpoint& peer) const { return dialer_.reach_of(peer); }

 private:
  // A segment that waits for a barrier: a stray one from a client, or a reset of our own.
  struct Held {
    uint64_t barrier = 0;
    Segment segment;
    Route route = 0;
    bool redelivered = false;
  };

  struct Pool {
    LinkedList<Connection, InPool> members;  // The oldest first.
    size_t size = 0;
  };

  Connection& adopt(Table::Row& row, bool inherited, Instant now);
  void tell_those_on(std::span<const Route> routes, void (Connection::*news)(Instant), Instant now);
  void inherit(Instant now);
  void announce_some(Instant now);
  bool announce_end(const Table::Abandoned& abandoned, unsigned tries);
  void note_told(StreamId id);
  Connection* find(StreamId id) const;
  Pool& pool(Connection::Pool kind) { return pools_[static_cast<size_t>(kind)]; }

  bool receive_packet(const Packet& packet, Delivery delivery, Instant now);
  bool receive_segment(const Segment& segment, Delivery delivery, Instant now);
  bool receive_stray(const Segment& segment, Route route, bool redelivered, Instant now);
  bool receive_too_big(const TooBig& report, Instant now);
  bool receive_echo(const EchoRequest& request, Route route);
  bool open(const Segment& syn, Route route, Instant now);
  template <class Opening>
  void log_opening(Opening opening, Instant now);
  void share_floors_among(size_t connections);
  size_t holders() { return flows_.size() - pool(Connection::Pool::kTimeWait).size; }
  bool make_room_for_one(Instant now);
  void dial(const action::Dial& dial, Instant now);

  void settle(Connection& connection, Instant now);
  void file(Connection& connection, Connection::Pool kind, Instant now);
  void trim_pools(Instant now);
  void end(Connection& connection, Ending how, Instant now);
  void give_up(Connection& connection, Instant now);

  uint64_t barrier(Instant now);
  void on_passed(uint64_t serial, Instant now);
  void release(const Held& held, Instant now);
  std::vector<Route> routes_besides(Route own, size_t search) const;
  void seek_client(Connection& connection, Connection::Search search, Route heard_on, Instant now);
  void send_loose(Segment segment, Route route);

  Stack::Options options_;
  Table& table_;
  Context context_;
  TimerWheel timers_;
  Scheduler scheduler_;
  Admission admission_;
  Identifications echo_identifications_;  // Apart, so that a ping tells nothing about TCP.
  std::array<Pool, 3> pools_;
  LinkedList<Connection, ToLog> to_log_;
  size_t to_log_size_ = 0;
  Flows flows_;
  StreamId last_id_;
  bool was_crowded_ = false;

  std::deque<Held> held_;
  size_t strays_ = 0;  // That have drawn a reset.
  uint64_t last_barrier_;
  uint64_t first_barrier_ = 0;
  bool barrier_is_pending_ = false;  // The last one has not been taken yet.

  std::deque<std::pair<StreamId, Instant>> timed_out_;  // The first still waits for its peer.
  std::deque<StreamId> unannounced_;
  Farewells farewells_{std::bind_front(&Leader::announce_end, this)};
  Instant announce_at_;
  std::vector<Route> open_routes_;
  Ways ways_{open_routes_};
  Dialer dialer_{context_, ways_, std::bind_front(&Leader::send_loose, this)};
  std::set<Flow> stalled_dials_;  // Their answers may be as old as the stall.
  Courier courier_{context_, ways_};
  Instant timers_run_at_ = Instant::min();
};

}  // namespace understudy::tcp
