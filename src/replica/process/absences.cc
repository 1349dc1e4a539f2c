#include "replica/process/absences.h"

#include "base/report.h"
#include "link/transport/sender_name.h"

namespace understudy::replica {
namespace {

constexpr Duration kInterval = 100ms;
// A replica at rest takes a turn each second. After a longer gap it was itself away.
constexpr Duration kLongestGap = 1500ms;

}  // namespace

// Both replicas that stay may restart during the third one's maintenance.
Absences::Absences(const Core& core, Membership& membership, History& history, const Host& host)
    : core_(core), membership_(membership), history_(history), host_(host) {
  if (const nlohmann::json stored = history_.last_drained(); stored.is_array()) drained_ = stored;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const nlohmann::json address =
        format_endpoint(core_.seating().seats().of.at(slot).place.address);
    peers_.at(slot).is_drained = std::ranges::count(drained_, address) > 0;
  }
}

void Absences::remember_drained(const Seats& seats) {
  nlohmann::json drained = nlohmann::json::array();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (peers_.at(slot).is_drained)
      drained.push_back(format_endpoint(seats.of.at(slot).place.address));
  }
  if (std::exchange(drained_, drained) != drained) history_.note_drained(host_, drained);
}

bool Absences::turn(Instant now) {
  if (now < counted_at_ + kInterval) return false;
  const Instant since = std::max(std::exchange(counted_at_, now), now - kLongestGap);
  const Duration step = core_.node().leader() ? now - since : 0s;
  count_peers(step, now);
  if (!membership_.group().is_placed) return false;
  remember_drained(core_.seating().seats());
  count_gateways(step, now);
  return retire_gateways();
}

void Absences::count_peers(Duration step, Instant now) {
  const Seats& seats = core_.seating().seats();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == membership_.slot) continue;
    Peer& peer = peers_.at(slot);
    const Seat& seat = seats.of.at(slot);
    if (seats_ && seat.moves != seats_->of.at(slot).moves) {
      // One that does not count may be hearing of a move that is long past.
      if (core_.node().counts()) {
        history_.note_change(host_, {{"replica", seat.place.name},
                                     {"from", format_endpoint(seats_->of.at(slot).place.address)},
                                     {"to", format_endpoint(seat.place.address)},
                                     {"moves", seat.moves},
                                     {"missing_s", peer.missing / 1s}});
      }
      peer = {};
    } else if (const Condition* heard = core_.peers().find(slot, now)) {
      peer = {.is_drained = heard->health.draining && !heard->health.only_stops.value};
    } else {
      peer.missing += step;
    }
  }
  seats_ = seats;
}

// While no gateway can carry clients, whichever returns first is needed. So is one that only a peer
// reaches, to which the primary then hands over.
void Absences::count_gateways(Duration step, Instant now) {
  const GatewayRoster& roster = core_.gateways();
  const bool one_carries = roster.reached(now) > 0 && !roster.awaits_admission(now);
  for (const config::Gateway& listed : membership_.config.gateways) {
    Gateway& gateway = gateways_[listed.name];
    const Route route = route_of(listed.name);
    bool is_reached = roster.is_reached(route, now);
    core_.peers().for_each(now, [&](Slot, const Condition& peer) {
      is_reached |= peer.gateways.reached.contains(route);
    });
    if (is_reached) {
      gateway = {.has_called = true};
    } else if (one_carries) {
      gateway.missing += step;
    }
  }
}

// To the core this is an edit of the file, which is safe at any time and on any one replica. The
// primary goes first, and the others follow the roster that it proposes, also after a restart.
bool Absences::retire_gateways() {
  const std::vector<Route>& roster = core_.gateways().roster().routes;
  std::set<std::string> retired;
  for (const config::Gateway& listed : membership_.config.gateways) {
    const Gateway& gateway = gateways_[listed.name];
    const bool is_overdue = gateway.missing >= membership_.group().replace_after;
    const bool is_on_roster =
        roster.empty() || std::ranges::binary_search(roster, route_of(listed.name));
    if (is_on_roster ? is_overdue && core_.serving() : is_overdue || !gateway.has_called) {
      retired.insert(listed.name);
    }
    const bool has_left = retired.contains(listed.name) && is_on_roster;
    if (has_left && !membership_.retired_gateways.contains(listed.name)) {
      report_warning("the group goes on without the gateway {}, until that returns", listed.name);
      history_.note_change(host_, {{"gateway", listed.name}, {"missing_s", gateway.missing / 1s}});
    }
  }
  if (retired.size() == membership_.config.gateways.size()) retired.clear();
  return std::exchange(membership_.retired_gateways, retired) != retired;
}

bool Absences::hear_call(const link::Hello& hello) {
  if (!membership_.group().is_placed) return false;
  for (const config::Gateway& listed : membership_.config.gateways) {
    if (!link::is_name_at(hello.sender, listed.name, listed.address)) continue;
    gateways_[listed.name] = {.has_called = true};
    return membership_.retired_gateways.erase(listed.name) > 0;
  }
  return false;
}

}  // namespace understudy::replica
