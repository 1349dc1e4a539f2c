#include "replica/announcer.h"

namespace understudy::replica {
namespace {

constexpr int kReviewsPerCondition = 2;

}  // namespace

Health Announcer::health() const {
  // Until its epoch commits, a follower's checkpoint may be from a history that has been dropped.
  // A leader's is not, and that commit may wait for a laggard to copy it.
  const log::Node& node = replica_.node;
  const bool current =
      node.has_state() && (node.epoch_is_committed() || node.role() == log::Role::kLeader);
  Health health = replica_.server.health();
  health.draining = replica_.review.draining();
  health.only_stops.value = replica_.review.only_stops();
  health.new_folders.value = host_.new_folders();
  health.calm = calm_.holds();
  health.handing_over = replica_.review.handing_over();
  if (!current) health.checkpoints.latest.reset();
  return health;
}

Fitness Announcer::fitness(Instant now) const {
  Fitness fitness = replica_.fitness(now);
  replica_.peers.for_each(now, [&](Slot slot, const Condition&) {
    const log::PeerView peer = replica_.node.peer(slot);
    fitness.working_peers += peer.takes_entries && peer.counts ? 1 : 0;
  });
  const bool leads = replica_.node.role() == log::Role::kLeader;
  fitness.questions = leads ? replica_.questions.overdue(now) : replica_.questions.answerable();
  fitness.serving = replica_.takes_clients();
  return fitness;
}

Load Announcer::load(Instant now) const {
  const Execution* execution = replica_.server.execution();
  return {.committed = replica_.node.commit().index,
          .executed = execution ? execution->executed() : 0,
          .lag = replica_.server.lag(now),
          .eras = execution ? execution->loads().eras() : runtime::Eras{},
          .write_latency = {replica_.node.write_latency()},
          .worked = {execution ? execution->worked() : 0ns},
          .log_room = {replica_.log_bound.room_left()}};
}

CatchUp Announcer::catch_up() const {
  const log::Node& node = replica_.node;
  return {.kept = node.has_state() ? std::min(node.commit().index, node.durable()) : 0,
          .run = replica_.server.run()};
}

GatewayReach Announcer::gateway_reach(Instant now) const {
  std::map<Route, bool> reached;
  for (const auto& [route, gateway] : replica_.gateways.all()) {
    if (replica_.gateways.is_reached(route, now)) reached[route] = gateway.carries_clients(now);
  }
  return {.reached = std::move(reached),
          .roster = replica_.gateways.roster(),
          .stored_roster = replica_.reporter.stored_roster(),
          .paths = replica_.paths.paths()};
}

HostFacts Announcer::host_facts() const {
  return {.machine = replica_.settings.machine,
          .disk = replica_.settings.disk,
          .cpu = replica_.settings.cpu,
          .volume_room = replica_.settings.volume_room,
          .room = host_.host_room(),
          .real_time = host_.real_time(),
          .installed = replica_.settings.installed,
          .cannot_start_server = {replica_.review.cannot_start_server()}};
}

Condition Announcer::condition(Instant now) const {
  const Primary* primary = replica_.leadership.primary();
  return {.group = replica_.node.group(),
          .epoch = replica_.node.epoch(),
          .health = health(),
          .fitness = fitness(now),
          .load = load(now),
          .catch_up = catch_up(),
          .output = {.released = replica_.claims.last_released(), .claims = replica_.claims.all()},
          .gateways = gateway_reach(now),
          .host = host_facts(),
          .clock = {primary ? primary->clock().reading() : std::nullopt},
          .lineage = {replica_.node.lineage()},
          .seating = {replica_.seating.introduction()}};
}

link::Grant Announcer::grant(uint64_t serial, Instant now) const {
  const log::Node& node = replica_.node;
  const Primary* primary = replica_.leadership.primary();
  const bool serves = replica_.takes_clients() && primary->epoch() == node.epoch();
  const Condition* leader =
      node.leader() ? replica_.peers.find(*node.leader(), now, link::kOldestHearsay) : nullptr;
  return {.serial = serial,
          .group = node.group(),
          .epoch = node.epoch(),
          .counts = node.counts() && replica_.seating.takes_part(),
          .serving = serves,
          .log_bytes = serves ? node.base_at(node.commit().index).bytes : 0,
          .leads = node.role() == log::Role::kLeader,
          .served = leader && leader->fitness.serving,
          .rests = replica_.peers.rest().is_on(),
          .lineage = {node.lineage()}};
}

// Until its own seat has followed its file, it would send the gateway away to its old address.
void Announcer::send(Route gateway, link::Grant grant) {
  if (replica_.seating.wishes().at(replica_.settings.slot)) return;
  grant.seats.value = replica_.seating.seats();
  grant.holder.value = replica_.seating.holder();
  links_.send_grant(gateway, grant);
}

void Announcer::greet(Slot peer, Instant now) {
  links_.send_to_peer(peer, log::Channel::kControl, condition(now));
}

void Announcer::answer(Route gateway, const link::Report& report, Instant now) {
  link::Grant answer = grant(report.serial, now);
  answer.outdone = replica_.paths.is_outdone(gateway);
  send(gateway, std::move(answer));
}

void Announcer::turn(Instant now) {
  const link::Grant news = grant(0, now);
  const link::Grant& old = announced_grant_;
  const bool seating_has_changed = !replica_.seating.is_still(announced_seating_);
  if (seating_has_changed) announced_seating_ = replica_.seating.introduction();
  if (seating_has_changed ||
      std::tie(news.group, news.epoch, news.counts, news.serving, news.leads, news.rests) !=
          std::tie(old.group, old.epoch, old.counts, old.serving, old.leads, old.rests)) {
    announced_grant_ = news;
    // A peer needs the claims that this replica gathered before it hears that this one counts.
    next_condition_ = now;
    for (const auto& [route, gateway] : replica_.gateways.all()) send(route, news);
  }
  const Roster& roster = replica_.gateways.roster();
  const RosterNews rosters{roster.version, roster.settled, replica_.reporter.stored_roster()};
  if (std::exchange(announced_roster_, rosters) != rosters) next_condition_ = now;
  const bool reaches_gateway = replica_.gateways.reached(now) > 0;
  const bool changed =
      std::exchange(announced_reach_, reaches_gateway) != reaches_gateway || health_has_changed();
  if (now < next_condition_ && !changed) return;
  const int reviews = news.rests ? 1 : kReviewsPerCondition;
  next_condition_ = now + reviews * (replica_.review.deadline() - now);
  const Condition own = condition(now);
  announced_health_ = own.health;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot != replica_.settings.slot) links_.send_to_peer(slot, log::Channel::kControl, own);
  }
}

}  // namespace understudy::replica
