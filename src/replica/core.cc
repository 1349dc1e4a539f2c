#include "replica/core.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace understudy::replica {
namespace {

constexpr Duration kFollowUp = 20ms;

// A checkpoint without the log that went with it may belong to a group that was formed before.
std::optional<log::Base> base_of(const std::optional<CheckpointNote>& note, GroupId group) {
  return note && note->group == group ? std::optional(note->base) : std::nullopt;
}

}  // namespace

Core::Core(Settings settings, const Environment& environment, const log::Recovered& recovered,
           const std::optional<CheckpointNote>& checkpoint, Instant now)
    : settings_(std::move(settings)),
      environment_(environment),
      now_(now),
      node_(log_options(stored_note(recovered).memo), recovered,
            base_of(checkpoint, recovered.promise.group), now),
      server_(group(), node_, lag_, environment.storage, environment.runtime, environment.host,
              server_handlers()),
      coroner_(group(), server_, claims_, environment.runtime),
      leadership_(group(), node_, server_, claims_, environment),
      review_(group(), node_, lag_, environment.host, now),
      announcer_(view_, environment.links, environment.host, now) {
  if (base_of(checkpoint, recovered.promise.group)) {
    server_.set_checkpoint(*checkpoint);
    node_.recall_epochs(checkpoint->epochs);
  }
  server_.inherit_deaths(now);
  gateways_.configure(settings_.gateways, now);
  const StoredNote note = stored_note(recovered);
  for (const Claim claim : note.claims) claims_.add(claim);
  gateways_.learn(note.roster);
  if (!recovered.damage.empty()) environment_.host.report(Severity::kError, recovered.damage);
}

log::Options Core::log_options(const log::Memo& memo) {
  return {.slot = settings_.slot,
          .incarnation = environment_.host.random() | 1,
          .gateways = settings_.gateways.size(),
          .memo = memo,
          .make_vote_note = [this] { return encode(vote_note(claims_, gateways_, now_)); },
          .vote_note_is_stored = [this] { return reporter_.has_stored_news(); },
          .window_bytes = settings_.log_window};
}

ServerLifecycle::Handlers Core::server_handlers() {
  return {.stopping =
              [this] {
                leadership_.end(now_);
                claims_.end_life();
                questions_.forget();
              },
          .diverged = [this](Divergence divergence) { claims_.diverged(divergence); }};
}

size_t Core::gateway_number(Route route) const {
  return std::distance(gateways_.all().begin(), gateways_.all().find(route));
}

void Core::peer_link_changed(Slot peer, log::Channel channel, bool up, Instant now) {
  if (Primary* primary = leadership_.primary()) primary->peer_link_changed(peer);
  if (peer == node_.leader()) reporter_.report_again();
  if (channel == log::Channel::kControl) {
    if (!node_.leader() || peer == node_.leader()) hearsay_.lose_touch();
    peers_.lost(peer);
    claims_.peer_lost(peer);
    if (up) announcer_.greet(peer, now);
  }
  up ? node_.link_up(peer, channel) : node_.link_down(peer, channel);
}

void Core::peer_said(Slot peer, const PeerMessage& message, Instant now) {
  now_ = now;
  std::visit(Overloaded{
                 [&](const log::Message& said) { node_.receive(peer, said, now); },
                 [&](const Condition& said) { hear(peer, said, now); },
                 [&](const Digests& said) { hear(peer, said); },
             },
             message);
}

void Core::hear(Slot peer, const Condition& condition, Instant now) {
  if (condition.group != 0 && node_.group() != 0 && condition.group != node_.group()) return;
  // A leader drops the reports that arrive while its own server is not running.
  const Condition* before = peers_.find(peer, now);
  if (peer == node_.leader() && (!before || !before->health.sound)) reporter_.report_again();
  peers_.heard(peer, condition, now);
  peers_.compare_clocks(environment_.host.real_time(), now);
  claims_.peer_said(peer, condition, node_.counts());
  if (peer != node_.leader() || condition.epoch != node_.epoch()) return;
  leadership_.leader_said(condition);
  if (hearsay_.heard(condition.load.committed)) {
    lag_.logged(condition.load.committed, now);
  } else {
    lag_.assume_behind(condition.load.committed, now);
  }
}

void Core::hear(Slot peer, const Digests& report) {
  peers_.heard_lag(peer, report.lag);
  if (Primary* primary = leadership_.primary()) primary->peer_reported(peer, report);
}

void Core::disk_finished(const log::DiskResult& result) {
  node_.disk_finished(result);
  reporter_.disk_finished();
}

void Core::gateway_control_lost(Route route) {
  if (gateways_.find(route)) node_.gateway_lost(gateway_number(route));
}

void Core::gateway_data_changed(Route route, bool up) {
  GatewayRoster::Gateway* gateway = gateways_.find(route);
  if (!gateway) return;
  gateway->data_link = up;
  if (serving()) leadership_.primary()->gateway_link_changed(route);
}

void Core::gateway_said(Route route, const link::ToReplica& message, Instant now) {
  now_ = now;
  GatewayRoster::Gateway* gateway = gateways_.find(route);
  if (!gateway) return;
  if (const auto* report = std::get_if<link::Report>(&message)) {
    return hear(route, *gateway, *report, now);
  }
  if (const auto* trial = std::get_if<link::Trial>(&message))
    return paths_.echoed(route, *trial, now);
  const auto& inbound = std::get<link::Inbound>(message);
  if (!serving() || inbound.epoch != leadership_.primary()->epoch()) return;
  gateway->carried_packets = now;
  review_.saw_traffic(now);
  leadership_.primary()->receive(route, inbound, now);
}

void Core::hear(Route route, GatewayRoster::Gateway& gateway, const link::Report& report,
                Instant now) {
  gateway.note_report(now);
  if (report.group == node_.group()) {
    gateway.report = report;
    gateways_.learn(report.stamp);
    follow_roster(now);
    claims_.gateway_said(report.stamp, node_.leader().has_value());
  }
  node_.gateway_reported(gateway_number(route),
                         {report.group, report.epoch, report.stamp.committed,
                          gateways_.is_witness(report), report.stamp.chain},
                         now);
  announcer_.answer(route, report, now);
}

void Core::runtime_said(const runtime::Outcome& outcome, Instant now) {
  now_ = now;
  if (const auto* failure = std::get_if<runtime::Failed>(&outcome))
    claims_.runtime_failed(*failure);
  server_.runtime_said(outcome, now);
}

void Core::host_answered(runtime::HostAnswer answer) {
  Primary* primary = leadership_.primary();
  if (questions_.answered(answer.request,
                          primary ? std::optional(primary->epoch()) : std::nullopt)) {
    primary->control().add_control(std::move(answer));
  }
}

void Core::transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now) {
  server_.transfer_ended(checkpoint, now);
  if (checkpoint) log_bound_.copy_arrived();
}

void Core::checkpoint_is_damaged(const std::string& message, Instant now) {
  now_ = now;
  server_.checkpoint_is_damaged(message, now);
}

void Core::log_is_damaged() {
  node_.keep_for_no_peer();
  server_.want_checkpoint(node_.last().index);
}

void Core::replace_checkpoint(bool rewrite_memory) {
  if (rewrite_memory) server_.want_memory_rewritten();
  server_.want_checkpoint(node_.last().index);
}

void Core::disk_share_changed(uint64_t log_size, uint64_t volume_room) {
  settings_.log_size = log_size;
  settings_.volume_room = volume_room;
}

void Core::reconfigure(Settings settings, Instant now) {
  settings_ = std::move(settings);
  gateways_.configure(settings_.gateways, now);
  node_.set_gateways(settings_.gateways.size());
}

void Core::turn(Instant now) {
  now_ = now;
  log_bound_.turn({server_.checkpoint(), server_.transferring()}, now);
  follow_roster(now);
  node_.tick(now, hints_);
  leadership_.end_if_deposed(now);
  if (std::exchange(epoch_, node_.epoch()) != epoch_) epoch_changed(now);

  server_.turn(now);
  if (const Execution* execution = server_.execution()) {
    claims_.verified(execution->digests().verified());
  }
  if (const auto verdict = coroner_.judge(serving(), now)) carry_out(*verdict, server_, node_);

  review_.forget_ended_hand_over();
  if (leadership_.begin_if_elected(now)) {
    review_.became_primary(now);
    hearsay_.became_primary();
  }
  if (leadership_.primary()) lead_roster(now);
  leadership_.turn(reporter_.stored(), now);
  ask_host(now);
  if (now >= review_.deadline() || announcer_.health_has_changed()) review_role(now);

  hints_ = choose_hints(now);
  node_.tick(now, hints_);
  assert_order();
  announcer_.turn(now);
  for (log::Outgoing& outgoing : node_.take_messages()) {
    environment_.links.send_to_peer(outgoing.to, outgoing.channel, std::move(outgoing.message));
  }
  store_and_report(now);
}

// An empty replica hears its peers' conditions before it joins their group.
void Core::follow_roster(Instant now) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Condition* peer = peers_.find(slot, now, Duration::max());
    if (peer && peer->group == node_.group()) gateways_.learn(peer->gateways.roster);
  }
  // The gateways' reports were weighed against the roster before.
  const RosterVersion version = gateways_.roster().version;
  if (std::exchange(roster_version_, version) != version) {
    node_.set_gateways(settings_.gateways.size());
  }
}

// A peer that is in a later epoch may have voted before it had the roster.
void Core::lead_roster(Instant now) {
  gateways_.propose(node_.epoch());
  const Roster& roster = gateways_.roster();
  if (roster.settled || roster.version.epoch != node_.epoch()) return;
  if (reporter_.stored_roster() != roster.version) return;
  int disks = 1;
  peers_.for_each(now, [&](Slot, const Condition& peer) {
    disks += peer.epoch == node_.epoch() && peer.gateways.stored_roster == roster.version ? 1 : 0;
  });
  gateways_.weigh(disks);
}

log::Hints Core::choose_hints(Instant now) const {
  log::Hints hints = review_.hints();
  hints.skipping = laggards_.skipping();
  hints.full = log_bound_.is_full();
  if (const Primary* primary = leadership_.primary()) hints.strained = primary->is_strained(now);
  return hints;
}

void Core::epoch_changed(Instant now) {
  reporter_.report_again();
  hearsay_.epoch_changed();
  lag_.limit(node_.replicated());
  review_.epoch_changed(now);
}

void Core::ask_host(Instant now) {
  if (!server_.sound()) return;
  const Primary* primary = leadership_.primary();
  const bool logs = primary && primary->is_confirmed();
  questions_.turn(server_.execution()->effects().open_requests(),
                  logs ? std::optional(primary->epoch()) : std::nullopt, now);
}

void Core::watch_service(Instant now) {
  service_.look(progress(now), review_.commit_distance(), now);
  if (Primary* primary = leadership_.primary()) primary->set_outage(service_.is_outage());
  const std::optional<Slot> laggard =
      laggards_.look(service_.without_commit(), server_.sound(), now);
  if (!laggard) return;
  environment_.host.report(
      Severity::kWarning,
      fmt::format(
          "commits need {}, which is far behind: it skips its backlog, and copies a checkpoint",
          settings_.names.at(*laggard)));
  environment_.links.clear_data_link(*laggard);
}

void Core::review_role(Instant now) {
  const Primary* primary = leadership_.primary();
  review_.measure(primary && primary->rests(), now);
  watch_service(now);
  paths_.look(now);
  review_.decide({.condition = announcer_.condition(now),
                  .tenure = leadership_.tenure(),
                  .vouched = server_.survey().vouched(),
                  .transferring = server_.transferring(),
                  .standstill = service_.standstill(),
                  .without_commit = service_.without_commit(),
                  .overdue_questions = questions_.overdue(now)},
                 now);
}

void Core::assert_order() const {
  INVARIANT(node_.commit().index <= node_.replicated() && node_.replicated() <= node_.last().index);
  const Execution* execution = server_.execution();
  if (!execution) return;
  const Effects& effects = execution->effects();
  INVARIANT(effects.executed() <= effects.delivered() && effects.delivered() <= node_.replicated());
  INVARIANT(effects.committed() <= node_.commit().index);
  const Index done = std::min(effects.executed(), effects.committed());
  INVARIANT(effects.digests().verified() <= done);
  const Primary* primary = leadership_.primary();
  INVARIANT(!primary || primary->gate().released().index <= done);
}

void Core::store_and_report(Instant now) {
  reporter_.remember(gateways_.roster());
  reporter_.turn(server_.sound() ? &server_.execution()->effects() : nullptr);
  if (std::optional<Digests> report = reporter_.take_report()) {
    report->lag = server_.lag(now);
    environment_.links.send_to_peer(*node_.leader(), log::Channel::kData, *std::move(report));
  }
  for (const log::Read& read : node_.take_reads()) environment_.storage.ask_disk(read);
  if (now >= follow_up_at()) reporter_.repeat_note();
  std::optional<WriteTiming::Server> server;
  if (server_.sound() && node_.counts())
    server = {server_.execution()->executed(), server_.lag(now)};
  if (write_timing_.is_due(node_.unwritten(), server, now) || reporter_.wants_write()) write_log();
}

void Core::write_log() {
  reporter_.add_note();
  const bool is_alone = !node_.oldest_unfinished_write();
  log::Write write = node_.take_write().value();
  const auto is_entry = [](const log::Record& each) {
    return std::holds_alternative<log::Entry>(each);
  };
  if (std::ranges::any_of(write.records, is_entry)) {
    entries_written_at_ = now_;
  } else if (is_alone) {
    entries_written_at_ = kNever;
  }
  environment_.storage.ask_disk(std::move(write));
  write_timing_.written();
}

// Damage to the log's last write can pass for a tear, so entries do not stay last for long.
Instant Core::follow_up_at() const {
  if (entries_written_at_ == kNever || node_.unwritten() || node_.oldest_unfinished_write())
    return kNever;
  return entries_written_at_ + kFollowUp;
}

void Core::seal() {
  node_.seal();
  reporter_.turn(nullptr);
  if (reporter_.wants_write()) write_log();
}

Instant Core::deadline(Instant now) const {
  if (server_.has_more_to_deliver()) return now;
  const Primary* primary = leadership_.primary();
  return std::min({node_.deadline(), write_timing_.deadline(), follow_up_at(), review_.deadline(),
                   primary ? primary->deadline(now) : kNever});
}

}  // namespace understudy::replica
