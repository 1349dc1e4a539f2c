#include "replica/gateway_traffic.h"

#include "replica/group/group_clock.h"

namespace understudy::replica {
namespace {

constexpr size_t kMostPendingEvents = 2 * kMiB;
// Twice what a gateway holds. It then drops bulk, which small requests feel less than a pause.
constexpr size_t kMostWaitingBulk = 128 * kMiB;
// A gateway starts on a batch only once it has all of it, and one lane carries it. Smaller ones
// cost more turns than they save time.
constexpr size_t kFullBatch = 512 * kKiB;
// How long news of a settled batch waits for packets to ride with.
constexpr Duration kSettleDelay = 10ms;
// While other gateways serve, one that stays away may have taken its clients along. The server must
// learn of that, and free what they hold.
constexpr Duration kLongestExcusedAbsence = 30s;
// Routing may take this long to bring a gateway's clients to another. They may also have died.
constexpr Duration kLongestMove = 10s;
// A stand-in may have no path to the client, so a gateway that has served this primary gets longer.
constexpr Duration kLateRenewal = 80ms;
// Linux answers one in 500 ms.
constexpr Duration kProbeInterval = 600ms;

bool is_gone(const GatewayRoster::Gateway& gateway, Epoch epoch, Instant now) {
  return gateway.is_overdue(gateway.report.epoch == epoch ? now - kLateRenewal : now);
}

}  // namespace

GatewayTraffic::GatewayTraffic(const GroupView& group, Links& links, tcp::Stack& stack, Instant now)
    : group_(group), links_(links), stack_(stack), timers_run_at_(now), all_shut_at_(now) {
  stack_.lead(now);
  for (const auto& [route, gateway] : group_.gateways.all()) {
    exchanges_[route].due = Instant::min();
    if (gateway.is_recovering(now)) stalled_.insert(route);
  }
  if (!stalled_.empty()) stack_.note_stall(std::vector(stalled_.begin(), stalled_.end()), now);
}

GatewayTraffic::~GatewayTraffic() {
  stack_.follow();
  links_.pause_intake(false);
}

void GatewayTraffic::receive(Route route, const link::Inbound& inbound, Instant now) {
  const auto& gateways = group_.gateways.all();
  if (gateways.contains(route) && gateways.at(route).has_stalled(now)) stack_.note_backlog(now);
  stack_.receive_batch(inbound.packets, route, inbound.redelivered, now, inbound.horizon);
  std::deque<Received>& unlogged = exchanges_[route].unlogged;
  const uint64_t bulk = stack_.waiting_bulk().arrived;
  if (!unlogged.empty() && unlogged.back().bulk == bulk) unlogged.pop_back();
  unlogged.push_back({inbound.serial, bulk});
}

void GatewayTraffic::seek_witness(Index index) {
  if (std::min(index, group_.node.commit().index) <= witness_sought_) return;
  witness_sought_ = group_.node.commit().index;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    exchanges_[route].due = Instant::min();
    exchanges_[route].wants_report = true;
  }
}

// So every gateway learns how far the log has come, whether or not it carries packets.
void GatewayTraffic::answer_reports(const Stamp& stamp) {
  for (const auto& [route, gateway] : group_.gateways.all()) {
    Exchange& exchange = exchanges_[route];
    const std::pair roster(stamp.roster, stamp.roster_version);
    if (std::exchange(exchange.roster, roster) != roster) exchange.due = Instant::min();
    if (std::exchange(exchange.answered_report, gateway.reported) == gateway.reported) continue;
    const link::Report& report = gateway.report;
    if (!group_.gateways.is_witness(report) || report.stamp.committed < stamp.committed) {
      exchange.due = Instant::min();
    }
  }
}

void GatewayTraffic::note_stalls(Instant now) {
  std::vector<Route> newly;
  std::vector<Route> returned;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (!gateway.has_stalled(now)) {
      if (carries(route, now) && stalled_.erase(route) > 0) returned.push_back(route);
    } else if (stalled_.insert(route).second) {
      newly.push_back(route);
    }
  }
  if (!newly.empty()) stack_.note_stall(newly, now);
  if (!returned.empty()) stack_.note_return(returned, now);
}

// A client cannot answer while its gateway is away, or while this replica is frozen or reads
// nothing.
void GatewayTraffic::run_timers(Instant now) {
  const bool was_frozen = group_.peers.rest().silence(timers_run_at_, now) > kLongestStep;
  const Duration step = now - std::exchange(timers_run_at_, now);
  open_routes_.clear();
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (!intake_paused_ && !was_frozen && carries(route, now)) {
      open_routes_.push_back(route);
      absences_.erase(route);
    }
  }
  if (open_routes_.empty()) {
    all_shut_at_ = now;
    stack_.excuse(std::nullopt, step);
  } else {
    for (const auto& [route, gateway] : group_.gateways.all()) {
      if (!carries(route, now) && (absences_[route] += step) <= kLongestExcusedAbsence) {
        stack_.excuse(route, step);
      }
    }
  }
  // Another stands in for one that is gone, so an answer would not show that this one has a path.
  const auto has_gone = [&](Route route) {
    return is_gone(group_.gateways.all().at(route), group_.node.epoch(), now);
  };
  if (!std::ranges::all_of(open_routes_, has_gone)) std::erase_if(open_routes_, has_gone);
  stack_.run_timers(now, open_routes_);
  cut_off_since_ = clients_may_be_moving() ? std::min(cut_off_since_, now) : kNever;
  if (cut_off_since_ != kNever) probe_the_unheard(now);
}

void GatewayTraffic::probe_the_unheard(Instant now, bool cannot_wait) {
  if (now < std::max(probed_at_, all_shut_at_) + kProbeInterval) return;
  probed_at_ = now;
  stack_.probe_the_unheard();
  if (cannot_wait) stack_.undo_back_offs();
}

bool GatewayTraffic::carries(Route route, Instant now) const {
  const GatewayRoster& gateways = group_.gateways;
  return gateways.is_reached(route, now) && !gateways.all().at(route).report.stalled &&
         gateways.admits(route);
}

bool GatewayTraffic::any_carries(Instant now) const {
  return std::ranges::any_of(group_.gateways.all(),
                             [&](const auto& gateway) { return carries(gateway.first, now); });
}

bool GatewayTraffic::clients_may_be_moving() const {
  const bool one_is_lost = std::ranges::any_of(absences_, [&](const auto& absence) {
    return absence.second < kLongestMove && stalled_.contains(absence.first) &&
           group_.gateways.all().contains(absence.first);
  });
  return one_is_lost && stack_.all_are_cut_off(open_routes_);
}

// Clients that only wait say nothing, so they must first have missed two probes.
bool GatewayTraffic::reaches_clients(Instant now) const {
  return any_carries(now) && cut_off_since_ > now - kProbeInterval - kLongestStep;
}

// If a connection's gateway is gone, its client may well be reachable through another. Not every
// one has a path to it, so they take turns.
std::optional<Route> GatewayTraffic::stand_in(Instant now) {
  if (stand_in_) return stand_in_;
  std::vector<Route> others;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    if (carries(route, now) && !is_gone(gateway, group_.node.epoch(), now)) others.push_back(route);
  }
  if (!others.empty()) stand_in_ = others[stand_ins_++ % others.size()];
  return stand_in_;
}

Pieces* GatewayTraffic::outlet(Route route, Instant now) {
  if (!carries(route, now)) {
    // After an outage each gateway is about to return. Until then it would take the answers to
    // stall probes for held packets.
    const bool returns = now - all_shut_at_ < link::kLongStall;
    if (returns && group_.gateways.is_reached(route, now)) return nullptr;
    const std::optional<Route> other = stand_in(now);
    if (!other) return nullptr;
    route = *other;
  } else if (is_gone(group_.gateways.all().at(route), group_.node.epoch(), now)) {
    route = stand_in(now).value_or(route);
  }
  Exchange& exchange = exchanges_[route];
  Pieces& packets = exchange.packets;
  const bool has_room = exchange.allowance.has_room(links_.queued_for(route) + packets.size(), now);
  if (has_room && packets.size() < kFullBatch) return &packets;
  filled_a_batch_ |= !packets.empty();
  lacked_room_ |= !has_room;
  return nullptr;
}

void GatewayTraffic::settle(Exchange& exchange, Index committed, Instant now) {
  while (!exchange.unlogged.empty() && stack_.pending_event_bytes() == 0 &&
         exchange.unlogged.front().bulk <= stack_.waiting_bulk().left) {
    exchange.unsettled.push_back({exchange.unlogged.front().serial, group_.node.last().index});
    exchange.unlogged.pop_front();
  }
  while (!exchange.unsettled.empty() && exchange.unsettled.front().index <= committed) {
    exchange.settled = exchange.unsettled.front().serial;
    exchange.due = std::min(exchange.due, now + kSettleDelay);
    exchange.unsettled.pop_front();
  }
}

void GatewayTraffic::turn(DigestAt released, Index committed, Duration gathering, Instant now) {
  const bool full = log_is_full_ || stack_.pending_event_bytes() >= kMostPendingEvents ||
                    stack_.waiting_bulk().bytes >= kMostWaitingBulk;
  if (std::exchange(intake_paused_, full) != full) links_.pause_intake(full);

  note_stalls(now);
  filled_a_batch_ = lacked_room_ = false;
  stand_in_.reset();
  stack_.transmit([&](Route route) { return outlet(route, now); }, now);
  backed_up_since_ = lacked_room_ ? std::min(backed_up_since_, now) : kNever;
  const log::Node& node = group_.node;
  const Stamp stamp{node.commit(), released, node.base_at(node.commit().index).chain,
                    group_.gateways.identity(), group_.gateways.roster().version};
  answer_reports(stamp);
  for (auto& [route, exchange] : exchanges_) {
    exchange.allowance.turn(now);
    settle(exchange, committed, now);
    if (exchange.packets.empty() && now < exchange.due) continue;
    links_.send_outbound(route, {.epoch = node.epoch(),
                                 .stamp = stamp,
                                 .settled = exchange.settled,
                                 .log_bytes = node.base_at(committed).bytes,
                                 .packets = exchange.packets,
                                 .wants_report = std::exchange(exchange.wants_report, false),
                                 .horizon = stack_.horizon(),
                                 .gathering = gathering});
    exchange.allowance.note_sent(exchange.packets.size());
    exchange.packets.clear();
    exchange.due = kNever;
  }
}

Instant GatewayTraffic::deadline() const {
  if (filled_a_batch_) return Instant::min();
  Instant earliest = kNever;
  for (const auto& [route, exchange] : exchanges_) earliest = std::min(earliest, exchange.due);
  return earliest;
}

}  // namespace understudy::replica
