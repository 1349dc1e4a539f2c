// What a replica knows of its gateways: their links, their promises and their leases.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/rest.h"
#include "link/gateway/protocol.h"
#include "replica/group/admission.h"

namespace understudy::replica {

using tcp::Route;

// For each gateway, how much longer a lease granted by this replica may last.
using Leases = std::map<Route, Duration>;

struct GatewaySetting {
  Route route = 0;
  std::optional<Slot> beside;  // The replica whose machine it shares.
};

class GatewayRoster {
 public:
  static constexpr Duration kRecentTraffic = 5s;

  struct Gateway {
    std::optional<Slot> beside;
    bool data_link = false;
    link::Report report;
    std::optional<Instant> reported;
    Instant lease_end;  // None that this replica has granted lasts longer.
    Instant renewal_due = kNever;
    std::optional<Instant> carried_packets;
    Instant wanted_lease = Instant::min();
    Instant known_since;
    Instant gap_ended = Instant::min();
    Instant stall_ended = Instant::min();
    std::array<Instant, 2> lapses{Instant::min(), Instant::min()};  // The latest, oldest first.
    Rest rest;

    void note_report(Duration term, Instant now);
    // It was passing packets, and has let its lease run out without a word.
    bool is_overdue(Instant now) const { return now >= renewal_due; }
    // Its reports keep coming late.
    bool is_unsteady(Instant now) const { return now < lapses[0] + 20s; }
    // Only a primary sees the packets, but every replica is asked for a lease to pass them.
    bool carries_clients(Instant now, Duration span = kRecentTraffic) const;
    // Whether its clients have long been without service, or were until a moment ago.
    bool has_stalled(Instant now) const;
    // Its stall is over, but the primary that ended it may not yet have probed its clients.
    bool is_recovering(Instant now) const { return now < stall_ended + link::kLongStall; }
  };

  void configure(const std::vector<GatewaySetting>& settings, Instant now);
  // The seat's last holder may have granted any of them a lease until now.
  void assume_leases(Instant now);
  void set_resting(bool rests, Instant now);
  // Null for a gateway that is not configured.
  Gateway* find(Route route);
  const std::map<Route, Gateway>& all() const { return gateways_; }

  const Roster& roster() const { return admission_.roster(); }
  // Whether that gateway may reveal anything.
  bool admits(Route route) const { return admission_.admits(route); }
  void learn(const Roster& roster) { admission_.learn(roster); }
  void learn(const Stamp& stamp);
  // On the primary of `epoch`: makes its gateways the group's, and admits them once that is safe.
  void propose(Epoch epoch) { admission_.propose(routes_, epoch); }
  void weigh(int disks);
  // Names the set that is configured, for a stamp, once it is settled. Zero until then.
  uint64_t identity() const;
  // Whether the gateway remembers all that it passed, and its primary used no gateway but these. A
  // gateway that was removed may be the only one to know of a write, until the rest are told.
  bool is_witness(const link::Report& report) const {
    return report.witness && report.stamp.roster == identity_ &&
           report.stamp.roster_version >= roster().version;
  }

  Leases leases(Instant now) const;
  // How many could carry this replica's packets now.
  uint32_t reached(Instant now) const;
  bool is_reached(Route route, Instant now) const;
  // Whether it reaches some, and none of those is admitted.
  bool awaits_admission(Instant now) const;
  // Whether a gateway on that replica's machine carried client traffic within that span.
  bool busy_beside(Slot slot, Instant now, Duration span = kRecentTraffic) const;
  // Whether every gateway has fenced off older epochs and remembers all that it passed. If so,
  // their stamps are the whole of what clients have seen.
  bool all_testify(Epoch epoch) const;

 private:
  std::map<Route, Gateway> gateways_;
  std::map<Route, Instant> removed_;  // When the leases of those that were removed end.
  std::vector<Route> routes_;
  uint64_t identity_ = 0;  // Equal on replicas that have the same gateways.
  Admission admission_;
};

}  // namespace understudy::replica
