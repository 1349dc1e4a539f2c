// Carries packets between the gateways and a serving primary's TCP stack, and tells each gateway
// which of its batches it need no longer keep.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "link/gateway/allowance.h"
#include "replica/group/view.h"

namespace understudy::replica {

class GatewayTraffic {
 public:
  GatewayTraffic(const GroupView& group, Links& links, tcp::Stack& stack, Instant now);
  ~GatewayTraffic();
  GatewayTraffic(const GatewayTraffic&) = delete;
  GatewayTraffic& operator=(const GatewayTraffic&) = delete;

  void receive(Route route, const link::Inbound& inbound, Instant now);
  void link_changed(Route route) { exchanges_.erase(route); }
  // Has every gateway report that it knows of this committed entry.
  void seek_witness(Index index);

  void run_timers(Instant now);
  // The way from clients may return well after their gateway.
  void probe_the_unheard(Instant now, bool cannot_wait = false);
  // Call after proposing.
  // While it is, nothing is read from the gateways.
  void set_log_is_full(bool is_full) { log_is_full_ = is_full; }
  void turn(DigestAt released, Index committed, Duration gathering, Instant now);
  Instant deadline() const;
  bool any_carries(Instant now) const;
  // That, unless all clients have just lost their own.
  bool reaches_clients(Instant now) const;
  // Since when output has been waiting for room on a gateway's link, if it is.
  Instant backed_up_since() const { return backed_up_since_; }

 private:
  struct Logged {
    uint64_t serial;
    Index index;
  };

  struct Received {
    uint64_t serial;
    uint64_t bulk;  // As WaitingBulk::arrived, just after it.
  };

  struct Exchange {
    std::deque<Received> unlogged;
    uint64_t settled = 0;
    std::deque<Logged> unsettled;
    Instant due = kNever;  // For a stamp, even if there are no packets.
    std::optional<Instant> answered_report;
    std::pair<uint64_t, RosterVersion> roster;  // As last stamped.
    bool wants_report = false;
    Pieces packets;
    link::Allowance allowance;
  };

  void note_stalls(Instant now);
  bool clients_may_be_moving() const;
  void answer_reports(const Stamp& stamp);
  bool carries(Route route, Instant now) const;
  std::optional<Route> stand_in(Instant now);
  Pieces* outlet(Route route, Instant now);
  void settle(Exchange& exchange, Index committed, Instant now);

  GroupView group_;
  Links& links_;
  tcp::Stack& stack_;
  std::map<Route, Exchange> exchanges_;
  std::set<Route> stalled_;
  Index witness_sought_ = 0;
  Instant timers_run_at_;
  Instant cut_off_since_ = kNever;
  std::vector<Route> open_routes_;      // As of the last run_timers().
  std::map<Route, Duration> absences_;  // While others carried.
  Instant all_shut_at_;
  Instant probed_at_ = all_shut_at_;
  std::optional<Route> stand_in_;  // In this turn.
  size_t stand_ins_ = 0;
  bool log_is_full_ = false;
  bool intake_paused_ = false;
  bool filled_a_batch_ = false;
  bool lacked_room_ = false;
  Instant backed_up_since_ = kNever;
};

}  // namespace understudy::replica
