// A control block: what only a leader knows of a connection. It is built from the committed record
// alone, and changes that record only through the log.
//
// TCP's states are not stored, but follow from the record. After any call, the leader looks at
// ending(), wants_to_send() and deadline().
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "tcp/detour.h"
#include "tcp/identifications.h"
#include "tcp/receiver.h"
#include "tcp/sender.h"
#include "tcp/timer_wheel.h"
#include "tcp/timestamp_clock.h"
#include "tcp/window_share.h"

namespace understudy::tcp {

// What a leader's connections share.
struct Context {
  const Commons& commons;
  Stack::Counters& counters;
  uint16_t mtu;  // The largest packet that we take.
  EventQueue events;
  TimestampClock clock;
  Identifications identifications;
  BulkQueue bulk{events};
  size_t lent = 0;            // Of the budget for unread input.
  size_t floor = kFullFloor;  // What any connection may be given now.
  bool catching_up = true;    // Actions that earlier leaders saw may still be to come.
  std::vector<StreamId> acknowledged_early;  // Those to tell when that ends.
  // All the time in which nothing could pass anywhere, and in which nothing could on one route.
  Duration excused_everywhere{};
  boost::container::flat_map<Route, Duration> excused;
  std::unordered_map<StreamId, Detour> detours;  // Only of the few that are in trouble.
  // Whose answer to a stall probe showed that some of their input was lost.
  std::unordered_set<StreamId> awaited_resends;
  Instant backlog_ends = Instant::min();  // Until then, a SYN may be as old as a stall.
  bool none_is_heard = true;              // Since the last stall or takeover.

  Duration excused_on(Route route) const {
    const auto found = excused.find(route);
    return excused_everywhere + (found == excused.end() ? 0ns : found->second);
  }
};

// How a packet came. See Stack::receive_batch().
struct Delivery {
  Route route = 0;
  bool redelivered = false;
  Horizon horizon = 0;
};

// A connection waits in one list of each kind at most.
struct ToSend;
struct ToLog;
struct InPool;

class Connection : public TimerWheel::Timer,
                   public Link<ToSend>,
                   public Link<ToLog>,
                   public Link<InPool> {
 public:
  // Those that no server holds are kept in pools of limited size.
  enum class Pool : uint8_t { kHalfOpen, kOrphan, kTimeWait, kNone };

  // What goes through other gateways, since the client's own may be at fault. One that fails to
  // send gives no sign of it.
  enum class Search : uint8_t {
    kNone,
    kCopy,  // Of a bare segment, which nobody acknowledges, so that no timer would follow its loss.
    kProbe,  // Whose answer may begin a detour.
  };

  // Where the leader has filed it.
  struct Filing {
    Pool pool = Pool::kNone;
    uint16_t left_of_turn = 0;  // In bytes. See Scheduler.
    Instant since;
  };

  Connection(const Record& record, Context& context, bool inherited, Instant now);
  ~Connection();
  // Of an inherited one: when this replica last saw its record change.
  void note_idle_since(Instant since);

  const Record& record() const { return record_; }
  Route route() const { return route_; }
  // Where its output goes.
  Route outlet() const;
  Pool pool() const;
  Filing& filing() { return filing_; }
  const Filing& filing() const { return filing_; }
  // Once this is set, the leader logs it and destroys the control block.
  std::optional<Ending> ending() const { return ending_; }
  // Whether the client has all our output, and nothing more can come of the connection.
  bool has_said_all() const;

  // Whether a segment with this connection's ports is from another, and should draw a reset.
  bool disowns(const Segment& segment) const;
  // Whether it may have been held since an earlier connection, or an earlier wrap of this one.
  bool may_predate(const Segment& segment, Delivery delivery) const;
  Search receive(const Segment& segment, Route route, bool redelivered, Instant now);
  bool is_superseded_by(const Segment& syn) const;
  void on_too_big(const TooBig& report, Instant now) { sender_.on_too_big(report, now); }
  // Returns false if the event tells the control block nothing.
  bool on_committed(const Event& event, Instant now);
  void on_action(const Action& action, Instant now);
  void on_caught_up(Instant now) { sender_.on_caught_up(now); }
  // The client has long been kept waiting, and what it sent meanwhile may be yet to come.
  void on_stall(Instant now);
  // Its gateway carries again. The others may have had no path to the client.
  void on_return(Instant now);
  bool has_timed_out() const { return sender_.has_timed_out(); }
  bool is_unheard() const { return is_unheard_ && pool() == Pool::kNone; }
  bool awaits_acknowledgment() const { return sender_.waiting() && sender_.peer_window() > 0; }
  bool is_unprobed() const { return receiver_.stall_probe().due() && !wants_to_send(); }

  // Tells the client where we stand, in case the last leader's final words were lost.
  void announce();

  Instant deadline() const;
  Search run_timers(Instant now);

  bool wants_to_send() const;
  bool is_bulk() const;
  // Adds one packet.
  void send(Pieces& batch, Instant now);
  Segment reset() const;
  // From before all that the client has, so that it answers and ignores the rest. Or the SYN-ACK.
  Segment probe() const;
  // Where we stand, as far as the client may be told.
  Segment bare() const { return receiver_.withholds() ? probe() : header(); }
  // Output returns to its own route, until the client answers the probe that those have been given.
  void on_sought(std::span<const Route> probed, Instant now);
  // Numbers the searches, so that each can try other gateways. It wraps.
  uint8_t count_search() { return searches_++; }

  // The client's acknowledgments, and what we learn of the path, are logged only with its data
  // or as the events are taken, so that many cost as little as one.
  Instant progress_due(Instant now) const;
  void log_progress();

 private:
  bool delivered() const;
  bool closed_both_ways() const;
  // All that is left of a dial. Its wait goes by the clock, or the server would run out of ports.
  bool only_holds_a_port() const { return record_.outbound && has_said_all(); }
  Segment header() const;
  void note_path(Route route, Instant now);
  void take_excuses(Instant now);
  void outdate_syn();
  void grant(Instant now);
  size_t least_buffer() const { return std::max(floor(), record_.awaited()); }
  size_t floor() const { return std::max(record_.handshake.floor(), context_.floor); }
  void hold_share() {
    share_.hold(receiver_.farthest() - record_.consumed, floor(), context_.lent);
  }
  // Returns false if the ration is used up.
  bool challenge(Instant now);
  bool is_repeat(const Segment& segment, Alleged at) const;
  Detour* detour() const;
  void note_resending(const Segment& segment, Alleged at);
  void leave_detour(Instant now);
  void note_answer(const Segment& segment, Instant now);
  void receive_acceptable(const Segment& segment, Alleged at, Route route, bool redelivered,
                          Instant now);
  void receive_reset(const Segment& segment, Alleged at, Instant now);
  // Returns whether it is answered.
  bool receive_unacceptable(const Segment& segment, Alleged at, Route route, bool redelivered,
                            Instant now);
  void establish(const Segment& segment, Instant now);
  bool receive_acknowledgment(const Segment& segment, Alleged at, bool redelivered, Instant now);
  uint32_t window_in(const Segment& segment) const;
  void check_finished(Instant now);
  Instant give_up_at() const;
  bool is_last_keepalive(unsigned number, Instant sent_at) const;
  Instant prompt_at() const;
  void send_bare(Pieces& batch, Segment segment);
  void send_data(Pieces& batch, Segment& segment, Range range, Instant now);
  Segment syn_ack() const;
  void prompted(Instant now);

  const Record& record_;
  Context& context_;
  Route route_;
  bool established_ : 1;
  bool inherited_ : 1;
  bool times_handshake_ : 1;     // Unless a takeover or a stall came in between.
  bool prompt_due_ : 1 = false;  // A SYN-ACK while half-open, and later a keepalive probe.
  bool in_time_wait_ : 1 = false;
  bool was_waiting_ : 1 = false;
  bool is_held_to_share_ : 1 = false;
  bool is_unheard_ : 1 = inherited_;  // Since the last stall or takeover.
  bool path_changed_ = false;
  uint8_t prompts_ = 0;
  uint8_t challenges_ = 0;
  uint8_t searches_ = 0;
  std::optional<Ending> ending_;
  uint16_t silences_ = 0;
  WindowShare share_;
  Filing filing_;
  Instant heard_at_;
  Instant progress_at_;  // Since when we have waited for the client's next step.
  Instant prompted_at_;
  Instant challenged_at_;
  Duration excused_;  // How much of its route's has been taken.
  Offset logged_acknowledgment_;
  Path logged_path_;
  Receiver receiver_;
  Sender sender_;
};

}  // namespace understudy::tcp
