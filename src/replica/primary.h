// The duties of a replica that leads the log and whose server runs: it alone writes entries, and
// once its output gate opens it alone talks to clients.
#pragma once

#include <optional>

#include "replica/commit/output_gate.h"
#include "replica/gateway_traffic.h"
#include "replica/gathering.h"
#include "replica/policy/pacer.h"
#include "replica/policy/third_copy.h"
#include "replica/policy/window.h"
#include "replica/server/control.h"
#include "replica/service_watch.h"

namespace understudy::replica {

class Primary {
 public:
  // `own` is what this replica would say in a vote, and `clock` the last primary's.
  Primary(const GroupView& group, log::Node& node, ServerLifecycle& server,
          const Environment& environment, const VoteNote& own, std::optional<ClockReading> clock,
          Instant now);
  ~Primary();
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  void peer_link_changed(Slot peer) { gate_.peer_link_changed(peer); }
  void peer_reported(Slot peer, const Digests& report) { gate_.peer_reported(peer, report); }
  // These three only while it serves.
  void gateway_link_changed(Route route) { traffic_->link_changed(route); }
  void receive(Route route, const link::Inbound& inbound, Instant now);
  void tell_job(runtime::ToJob message) {
    if (const auto reply = control_.tell_job(std::move(message)))
      environment_.links.send_to_caller(*reply);
  }
  void heed(const ServiceWatch& service) {
    is_outage_ = service.is_outage();
    server_is_slow_ = service.only_the_server_has_stopped();
  }

  // Has it log an entry soon, though it may have nothing to say.
  void want_entry() { wants_entry_ = true; }
  // `stored` is the last entry whose digest is on this replica's disk.
  void turn(Index stored, Instant now);
  Instant deadline(Instant now) const;

  void put_time_in(runtime::Entry& entry, Instant now);

  // Ends every connection, and makes this copy of the server the group's whatever it contradicts.
  void overrule(Instant now);
  // Whether the server has run the whole log.
  bool can_overrule() const;

  Epoch epoch() const { return epoch_; }
  bool serving() const { return traffic_.has_value(); }
  // Whether the server's state, running or exited, is known to be the group's.
  bool is_confirmed() const { return serving() && !gate_.exit_is_unconfirmed(); }
  const Window& window() const { return window_; }
  bool outruns(Slot backup) const { return window_.state_of(backup) == Chase::State::kTooSlow; }
  // Whether its clients are kept waiting, by the server or by a link.
  bool is_strained(Instant now) const;
  bool link_is_full() const { return traffic_ && traffic_->backed_up_since() != kNever; }
  const OutputGate& gate() const { return gate_; }
  // Those in force for the server as it is now.
  OutageRules outage_rules() const;
  bool hold_needs_old_runtime() const;
  GroupClock& clock() { return clock_; }
  const GroupClock& clock() const { return clock_; }
  ServerControl& control() { return control_; }
  const ServerControl& control() const { return control_; }

 private:
  void advance_clock(Instant now);
  bool runtime_knows_outages() const;
  void propose_if_due(Instant now);
  void release_output(Index stored, Instant now);
  void answer_callers(Index stored, Instant now);
  Window::Reading read_backlogs(Instant now) const;
  void pace(Instant now);
  bool server_stops() const;
  size_t room_for_bulk() const;
  bool time_passes(Instant now) const;
  bool output_is_unacknowledged() const;
  bool server_waits() const;
  bool may_begin_round() const;
  bool may_propose() const;
  Instant wanted_at(Instant now) const;
  Instant allowed_at(Instant now) const;
  bool all_is_agreed() const;
  void propose_switch(Instant now);
  Index propose(const tcp::Events& events, Instant now);

  GroupView group_;
  log::Node& node_;
  ServerLifecycle& server_;
  Environment environment_;
  Execution& execution_;
  Epoch epoch_;
  Index inherited_;  // The log's end when these duties began.
  OutputGate gate_;
  ServerControl control_;
  std::optional<GatewayTraffic> traffic_;
  GroupClock clock_;
  bool is_outage_ = false;
  bool wants_entry_ = false;
  bool server_is_slow_ = false;
  bool round_is_open_ = true;  // The last one may have time left for new input.
  Gathering gathering_;
  ThirdCopy third_copy_;
  Pacer pacer_;
  Window window_;
  Duration worked_;  // As the pacer last heard.
  Instant last_proposal_;
};

}  // namespace understudy::replica
