#include "replica/core.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace understudy::replica {
namespace {

constexpr Duration kIdleAfter = 5s;
constexpr Duration kReviewInterval = 25ms;
constexpr Duration kIdleReviewInterval = 100ms;
constexpr int kReviewsPerCondition = 2;
constexpr Duration kHandOverRetry = 200ms;
constexpr Duration kReluctantLag = 100ms;
constexpr size_t kMostTakeovers = 100;

// A checkpoint without the log that went with it may belong to a group that was formed before.
std::optional<CheckpointNote> if_of_group(std::optional<CheckpointNote> note, GroupId group) {
  return note && note->group == group ? std::move(note) : std::nullopt;
}

std::optional<log::Base> base_of(const std::optional<CheckpointNote>& note) {
  return note ? std::optional(note->base) : std::nullopt;
}

}  // namespace

Core::Core(Settings settings, const Environment& environment, const log::Recovered& recovered,
           std::optional<CheckpointNote> checkpoint, Instant now)
    : settings_(std::move(settings)),
      environment_(environment),
      now_(now),
      node_(log_options(), recovered, base_of(if_of_group(checkpoint, recovered.promise.group)),
            now),
      server_(view(), node_, lag_, environment.storage, environment.runtime, environment.host,
              {.stopping =
                   [this] {
                     end_primary();
                     claims_.end_life();
                   },
               .diverged = [this](Divergence divergence) { claims_.diverged(divergence); }}),
      reporter_(node_, claims_),
      succession_(view(), lag_, environment.host.random()),
      coroner_(view(), server_, claims_, environment.runtime),
      next_hand_over_(now),
      next_review_(now),
      next_condition_(now),
      last_traffic_(now) {
  if (const auto note = if_of_group(std::move(checkpoint), recovered.promise.group))
    server_.set_checkpoint(*note);
  gateways_.configure(settings_.gateways, now);
  for (const Claim claim : stored_claims(recovered)) claims_.add(claim);
  if (!recovered.damage.empty()) environment_.host.report(Severity::kError, recovered.damage);
}

log::Options Core::log_options() {
  return {.slot = settings_.slot,
          .incarnation = environment_.host.random() | 1,
          .gateways = settings_.gateways.size(),
          .make_vote_note = [this] { return encode(vote_note(claims_, gateways_, now_)); },
          .retain_bytes = settings_.log_size / 2};
}

Health Core::health() const {
  // Until then, the checkpoint may be from a history that the group has dropped.
  const bool current = node_.has_state() && node_.epoch_is_committed();
  Health health = server_.health();
  health.draining = draining_;
  health.handing_over = handing_over_;
  if (!current) health.checkpoint.reset();
  return health;
}

Condition Core::condition(Instant now) const {
  const Execution* execution = server_.execution();
  return {.epoch = node_.epoch(),
          .health = health(),
          .committed = node_.commit().index,
          .executed = execution ? execution->executed() : 0,
          .delivered = server_.delivered(),
          .lag = server_.lag(now),
          .disk_wait = now - node_.oldest_unfinished_write().value_or(now),
          .slowness = succession_.slowness().reported(),
          .machine = settings_.machine,
          .gateways_reached = gateways_.reached(now),
          .released = claims_.last_released(),
          .claims = claims_.all(),
          .cpu = settings_.cpu,
          .volume_room = settings_.volume_room,
          .host_room = environment_.host.host_room(),
          .real_time = environment_.host.real_time()};
}

link::Grant Core::grant(uint64_t serial) const {
  const bool serves = serving() && primary_->epoch() == node_.epoch();
  return {.serial = serial,
          .group = node_.group(),
          .epoch = node_.epoch(),
          .counts = node_.counts(),
          .serving = serves,
          .log_bytes = serves ? node_.base_at(node_.commit().index).bytes : 0,
          .leads = node_.role() == log::Role::kLeader};
}

size_t Core::gateway_number(Route route) const {
  return std::distance(gateways_.all().begin(), gateways_.all().find(route));
}

void Core::peer_link_changed(Slot peer, log::Channel channel, bool up, Instant now) {
  if (primary_) primary_->peer_link_changed(peer);
  if (peer == node_.leader()) reporter_.report_again();
  if (channel == log::Channel::kControl) {
    if (!node_.leader() || peer == node_.leader()) in_touch_ = false;
    peers_.lost(peer);
    // Ahead of the log's messages, so that a peer that restarted learns of released output before
    // it may vote again.
    if (up) environment_.links.send_to_peer(peer, channel, condition(now));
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
  // A leader drops the reports that arrive while its own server is not running.
  const Condition* before = peers_.find(peer, now);
  if (peer == node_.leader() && (!before || !before->health.sound)) reporter_.report_again();
  peers_.heard(peer, condition, now);
  claims_.peer_said(condition, node_.counts());
  if (peer != node_.leader() || condition.epoch != node_.epoch()) return;
  if (condition.released.epoch == condition.epoch) connections_are_void_ = false;
  commit_heard_ = condition.committed;
  std::exchange(in_touch_, true) ? lag_.logged(commit_heard_, now)
                                 : lag_.assume_behind(commit_heard_, now);
  if (predecessor_) predecessor_->handed_over = condition.health.handing_over;
}

void Core::hear(Slot peer, const Digests& report) {
  peers_.heard_lag(peer, report.lag);
  if (primary_) primary_->peer_reported(peer, report);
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
  if (serving()) primary_->gateway_link_changed(route);
}

void Core::gateway_said(Route route, const link::ToReplica& message, Instant now) {
  now_ = now;
  GatewayRoster::Gateway* gateway = gateways_.find(route);
  if (!gateway) return;
  if (const auto* report = std::get_if<link::Report>(&message)) {
    return hear(route, *gateway, *report, now);
  }
  const auto& inbound = std::get<link::Inbound>(message);
  if (!serving() || inbound.epoch != primary_->epoch()) return;
  gateway->carried_packets = now;
  if (now - std::exchange(last_traffic_, now) >= kIdleAfter) next_review_ = now;
  primary_->receive(route, inbound, now);
}

void Core::hear(Route route, GatewayRoster::Gateway& gateway, const link::Report& report,
                Instant now) {
  gateway.note_report(now);
  if (report.group == node_.group()) {
    gateway.report = report;
    claims_.gateway_said(report.stamp, node_.leader().has_value());
  }
  node_.gateway_reported(gateway_number(route),
                         {report.group, report.epoch, report.stamp.committed, report.witness}, now);
  environment_.links.send_grant(route, grant(report.serial));
  if (!report.witness && serving()) primary_->owe_stamp(route);
}

void Core::runtime_said(const runtime::Outcome& outcome, Instant now) {
  now_ = now;
  if (const auto* failure = std::get_if<runtime::Failed>(&outcome))
    claims_.runtime_failed(*failure);
  server_.runtime_said(outcome, now);
}

void Core::host_answered(runtime::HostAnswer answer) {
  if (primary_) primary_->control().host_answered(std::move(answer));
}

void Core::transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now) {
  server_.transfer_ended(checkpoint, now);
}

void Core::checkpoint_is_damaged(const std::string& message, Instant now) {
  now_ = now;
  server_.checkpoint_is_damaged(message, now);
}

void Core::disk_share_changed(uint64_t log_size, uint64_t volume_room) {
  settings_.log_size = log_size;
  settings_.volume_room = volume_room;
  node_.set_retain_bytes(log_size / 2);
}

void Core::turn(Instant now) {
  now_ = now;
  node_.tick(now, hints_);
  // A deposed primary must drop its control blocks before the table sees its successor's entries.
  if (primary_ && (node_.role() != log::Role::kLeader || node_.epoch() != primary_->epoch())) {
    end_primary();
  }
  if (std::exchange(epoch_, node_.epoch()) != epoch_) {
    reporter_.report_again();
    commit_heard_ = 0;
    lag_.limit(node_.replicated());
    succession_.forget_request();
    next_hand_over_ = now;
  }
  server_.turn(now);
  if (const Execution* execution = server_.execution())
    claims_.verified(execution->digests().verified());
  if (const auto verdict = coroner_.judge(serving(), now)) carry_out(*verdict);
  follow_role(now);
  if (primary_) run_primary(now);
  if (now >= next_review_ || health() != announced_health_) review(now);
  hints_.strained = primary_ && primary_->is_strained(now);
  node_.tick(now, hints_);
  assert_order();
  announce(now);
  for (log::Outgoing& outgoing : node_.take_messages()) {
    environment_.links.send_to_peer(outgoing.to, outgoing.channel, std::move(outgoing.message));
  }
  store_and_report(now);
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
  INVARIANT(!primary_ || primary_->gate().released().index <= done);
}

void Core::store_and_report(Instant now) {
  reporter_.turn(server_.sound() ? &server_.execution()->effects() : nullptr);
  if (std::optional<Digests> report = reporter_.take_report()) {
    report->lag = server_.lag(now);
    environment_.links.send_to_peer(*node_.leader(), log::Channel::kData, *std::move(report));
  }
  for (const log::Read& read : node_.take_reads()) environment_.storage.ask_disk(read);
  std::optional<WriteTiming::Server> server;
  if (server_.sound() && node_.counts())
    server = {server_.execution()->executed(), server_.lag(now)};
  if (write_timing_.is_due(node_.unwritten(), server, now) || reporter_.wants_write()) {
    reporter_.add_note();
    environment_.storage.ask_disk(node_.take_write().value());
    write_timing_.written();
  }
}

// A copy that has not heard of the Kill yet must release nothing.
void Core::carry_out(const Coroner::Verdict& verdict) {
  if (verdict.rewrites) server_.start_over();
  node_.propose(SharedBytes(encode(verdict.entry)));
}

void Core::follow_role(Instant now) {
  const std::optional<Slot> leader = node_.leader();
  if (leader && leader != settings_.slot) {
    if (!predecessor_ || predecessor_->slot != leader) predecessor_ = Predecessor{*leader, now};
    predecessor_->last_heard = node_.peer(*leader).last_heard.value_or(now);
  }
  if (!node_.handing_over()) handing_over_.clear();
  if (primary_ || node_.role() != log::Role::kLeader || !server_.execution()) return;
  primary_ = std::make_unique<Primary>(view(), node_, server_, environment_,
                                       vote_note(claims_, gateways_, now), now);
  last_traffic_ = now;
  in_touch_ = true;
}

void Core::end_primary() {
  if (!primary_) return;
  if (serving()) {
    environment_.host.report(
        Severity::kInfo, fmt::format("no longer the primary, after epoch {}", primary_->epoch()));
  }
  primary_.reset();
  server_.execution()->effects().stop_holding(now_);
}

void Core::run_primary(Instant now) {
  if (connections_are_void_) {
    if (!primary_->can_overrule()) return;
    primary_->overrule(now);
    connections_are_void_ = false;
  }
  const bool was_serving = serving();
  primary_->turn(reporter_.stored(), now);
  if (primary_->gate().open()) {
    claims_.released({primary_->epoch(), primary_->gate().released()});
  }
  if (serving() && !was_serving) record_takeover(now);
  const std::optional<Index>& unmatched = primary_->gate().unmatched_at();
  if (unmatched && !std::exchange(unmatched_at_, unmatched)) {
    environment_.host.report(Severity::kError, status(now).nondeterminism);
  }
  if (primary_->gate().needs_replay(now)) server_.replay_exit();
}

void Core::record_takeover(Instant now) {
  Takeover takeover{environment_.host.real_time(), node_.epoch(), "the group had no primary"};
  if (const std::optional<Predecessor> old = std::exchange(predecessor_, std::nullopt)) {
    const std::string& name = settings_.names.at(old->slot);
    takeover.cause = old->handed_over.empty()
                         ? fmt::format("{} fell silent", name)
                         : fmt::format("{} handed over: {}", name, old->handed_over);
    takeover.pause = now - old->last_heard;
  }
  environment_.host.report(
      Severity::kInfo,
      fmt::format("serving as the primary in epoch {} after {:.1f} ms; {}", takeover.epoch,
                  to_milliseconds(takeover.pause), takeover.cause));
  ++takeover_count_;
  takeovers_.push_back(std::move(takeover));
  if (takeovers_.size() > kMostTakeovers) takeovers_.pop_front();
}

void Core::hand_over(Succession::Choice choice, Instant now) {
  next_hand_over_ = now + kHandOverRetry;
  if (!node_.hand_over(choice.successor, now)) return;
  environment_.host.report(
      Severity::kInfo,
      fmt::format("handing over to {}: {}", settings_.names.at(choice.successor), choice.reason));
  handing_over_ = std::move(choice.reason);
}

void Core::review(Instant now) {
  const bool leads = node_.role() == log::Role::kLeader;
  const bool idle = leads && now - last_traffic_ >= kIdleAfter;
  if (primary_ && primary_->rests()) succession_.slowness().excuse_lag(now);
  if (now >= next_review_) succession_.slowness().measure(now - next_review_, idle, now);
  next_review_ = now + (idle ? kIdleReviewInterval : kReviewInterval);
  const Condition own = condition(now);
  hints_.idle = idle;
  hints_.reluctant = !own.health.sound || draining_ || own.lag > kReluctantLag ||
                     own.disk_wait > kReluctantLag || own.gateways_reached == 0;
  if (node_.handing_over() && succession_.should_resign(now)) return node_.resign(now);
  if (!leads || node_.handing_over() || now < next_hand_over_) return;
  const Succession::Leader leader{own, tenure(), server_.survey().vouched(),
                                  server_.transferring()};
  if (auto choice = succession_.consider(leader, now)) hand_over(std::move(*choice), now);
}

Succession::Tenure Core::tenure() const {
  using enum Succession::Tenure;
  if (!serving()) return predecessor_ && !predecessor_->handed_over.empty() ? kSettled : kElected;
  if (!primary_->control().founded()) return kSettled;
  const tcp::Stack::Counters tcp = server_.execution()->stack().counters();
  return tcp.listeners > 0 && tcp.connections == 0 ? kFounder : kSettled;
}

void Core::announce(Instant now) {
  const link::Grant news = grant(0);
  const link::Grant& old = announced_grant_;
  if (std::tie(news.group, news.epoch, news.counts, news.serving, news.leads) !=
      std::tie(old.group, old.epoch, old.counts, old.serving, old.leads)) {
    announced_grant_ = news;
    // A peer needs the claims that this replica gathered before it hears that this one counts.
    next_condition_ = now;
    for (const auto& [route, gateway] : gateways_.all()) environment_.links.send_grant(route, news);
  }
  const bool reaches_gateway = gateways_.reached(now) > 0;
  const bool changed = std::exchange(announced_reach_, reaches_gateway) != reaches_gateway ||
                       health() != announced_health_;
  if (now < next_condition_ && !changed) return;
  next_condition_ = now + kReviewsPerCondition * (next_review_ - now);
  const Condition own = condition(now);
  announced_health_ = own.health;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot != settings_.slot) environment_.links.send_to_peer(slot, log::Channel::kControl, own);
  }
}

Instant Core::deadline(Instant now) const {
  if (server_.has_more_to_deliver()) return now;
  return std::min({node_.deadline(), write_timing_.deadline(), next_review_,
                   primary_ ? primary_->deadline(now) : kNever});
}

}  // namespace understudy::replica
