#include "replica/core.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "replica/policy/backlog.h"
#include "replica/policy/backup_choice.h"

namespace understudy::replica {
namespace {

// The most that short turns put anything off. It is well under a beat, and many requests long.
constexpr Duration kLongestShortTurns = 4ms;

bool carries_requests(const PeerMessage& message) {
  const auto* said = std::get_if<log::Message>(&message);
  return said ? std::holds_alternative<log::Append>(said->body) ||
                    std::holds_alternative<log::Accepted>(said->body)
              : std::holds_alternative<Digests>(message);
}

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
      seating_(settings_.slot, settings_.holder, settings_.listed, stored_note(recovered).seating,
               recovered.promise.epoch, stored_note(recovered).lineage),
      node_(log_options(stored_note(recovered)), recovered,
            base_of(checkpoint, recovered.promise.group), now),
      server_(group(), node_, lag_, environment, server_handlers()),
      coroner_(group(), server_, claims_, environment.runtime),
      leadership_(group(), node_, server_, claims_, environment),
      review_(group(), node_, environment.host, now),
      announcer_(view_, calm_, environment.links, environment.host, now) {
  if (base_of(checkpoint, recovered.promise.group)) {
    server_.set_checkpoint(*checkpoint);
    node_.recall_epochs(checkpoint->epochs);
  }
  seating_.belong_to(node_.group());
  server_.inherit_deaths(now);
  gateways_.configure(settings_.gateways, now);
  const StoredNote note = stored_note(recovered);
  for (const Claim claim : note.claims) claims_.add(claim);
  gateways_.learn(note.roster);
  peers_.learn(as_doubts(note.compared, settings_.slot));
  peers_.learn(note.doubts.doubts);
  server_.memory().recall(note.doubts);
  leadership_.keep_connections_into(note.keeps_connections_into);
  if (!recovered.damage.empty()) environment_.host.report(Severity::kError, recovered.damage);
}

log::Options Core::log_options(const StoredNote& note) {
  return {.slot = settings_.slot,
          .incarnation = environment_.host.random() | 1,
          .gateways = settings_.gateways.size(),
          .memo = note.memo,
          .lineage = note.lineage,
          .make_vote_note = [this] { return encode(vote_note(claims_, gateways_, now_)); },
          .vote_note_is_stored = [this] { return reporter_.has_stored_news(); },
          .burst_bytes = settings_.burst_bytes,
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

void Core::peer_link_changed(Slot peer, log::Channel channel, bool up, Instant now) {
  want_full_turn();
  if (up) is_severed_.at(peer) = false;
  if (Primary* primary = leadership_.primary()) primary->peer_link_changed(peer);
  if (peer == node_.leader()) reporter_.report_again();
  calm_.disturb(now);
  if (channel == log::Channel::kControl) {
    if (!node_.leader() || peer == node_.leader()) hearsay_.lose_touch();
    peers_.lost(peer);
    early_conditions_.erase(peer);
    claims_.peer_lost(peer);
    if (up) announcer_.greet(peer, now);
  }
  up ? node_.link_up(peer, channel) : node_.link_down(peer, channel);
}

void Core::peer_said(Slot peer, const PeerMessage& message, Instant now) {
  now_ = now;
  if (!carries_requests(message)) want_full_turn();
  if (const auto* condition = std::get_if<Condition>(&message);
      condition && !is_severed_.at(peer)) {
    if (condition->seating.value) seating_.hear_peer(*condition->seating.value);
    seating_.meet();
    follow_seats(now);
  }
  if (is_severed_.at(peer)) return;
  std::visit(Overloaded{
                 [&](const log::Message& said) { node_.receive(peer, said, now); },
                 [&](const Condition& said) { hear(peer, said, now); },
                 [&](const Digests& said) { hear(peer, said); },
                 [&](const Appointment& said) { server_.leader_said(said); },
             },
             message);
  if (node_.group() != 0 && !early_conditions_.empty()) hear_early_conditions(now);
}

void Core::probe_answered(Instant now) {
  want_full_turn();
  node_.probe_answered(now);
}

void Core::hear_early_conditions(Instant now) {
  for (const auto& [peer, said] : std::exchange(early_conditions_, {})) hear(peer, said, now);
}

void Core::peer_introduced(const Introduction& caller, Instant now) {
  seating_.hear_peer(caller);
  follow_seats(now);
}

void Core::peer_answered(Slot peer, const Seat& dialled, const std::optional<Introduction>& answer,
                         Instant now) {
  seating_.find(peer, dialled, answer);
  follow_seats(now);
}

// A holder that has lost its seat is dead to this replica before anything else is heard.
void Core::follow_seats(Instant now) {
  want_full_turn();
  if (seating_.take_missed_tenure()) {
    environment_.host.report(Severity::kWarning,
                             "another replica has held this seat since this log was written, so it "
                             "vouches for nothing until it has caught up");
    node_.doubt_log();
  }
  const bool takes_part = seating_.takes_part() && !seating_.is_stuck();
  const bool has_left = std::exchange(took_part_, takes_part) && !takes_part;
  if (!has_left && followed_seats_ == seating_.seats()) return;
  const Seats before = std::exchange(followed_seats_, seating_.seats());
  if (has_left && !seating_.wishes().at(settings_.slot)) {
    environment_.host.report(Severity::kError, why_unseated(seating_));
  }
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Seat& seat = followed_seats_.of.at(slot);
    const bool has_changed = seat != before.of.at(slot);
    if (seat.place != before.of.at(slot).place) {
      environment_.host.report(
          Severity::kInfo,
          fmt::format("the seat of {} moves to {}", describe_place(before.of.at(slot).place),
                      describe_place(seat.place)));
    }
    if (slot == settings_.slot) {
      if (has_changed) gateways_.assume_leases(now);
    } else if (has_changed || has_left) {
      peer_link_changed(slot, log::Channel::kControl, false, now);
      peer_link_changed(slot, log::Channel::kData, false, now);
      is_severed_.at(slot) = true;
      ++severances_.at(slot);
    }
  }
}

bool Core::must_start_again() const {
  return seating_.is_ousted() && seating_.is_stored(settings_.slot);
}

void Core::hear(Slot peer, const Condition& condition, Instant now) {
  if (condition.group != 0) {
    if (node_.group() == 0) early_conditions_[peer] = condition;
    if (!node_.meet(condition.group, condition.epoch, condition.lineage.value, now)) {
      return peers_.lost(peer);
    }
  }
  // A leader drops the reports that arrive while its own server is not running.
  const Condition* before = peers_.find(peer, now);
  if (peer == node_.leader() && (!before || !before->health.sound)) reporter_.report_again();
  peers_.heard(peer, condition, now);
  peers_.compare_clocks(environment_.host.real_time(), now);
  claims_.peer_said(peer, condition, node_.counts());
  if (peer != node_.leader() || condition.epoch != node_.epoch()) return;
  leadership_.leader_said(condition);
  // The turn that notices a new epoch forgets how far the log was said to go.
  if (condition.epoch != epoch_) return;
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
  if (!std::holds_alternative<log::Written>(result)) want_full_turn();
  node_.disk_finished(result);
  reporter_.disk_finished();
  if (const SeatingNote* stored = reporter_.stored_seating()) seating_.disk_holds(stored->seats);
  const auto* read = std::get_if<log::ReadBack>(&result);
  if (read && read->is_damaged) log_is_damaged();
}

void Core::gateway_control_lost(Route route) {
  want_full_turn();
  desk_.control_lost(route);
}

void Core::gateway_data_changed(Route route, bool up) {
  want_full_turn();
  desk_.data_changed(route, up);
}

void Core::gateway_said(Route route, const link::ToReplica& message, Instant now) {
  now_ = now;
  if (!std::holds_alternative<link::Inbound>(message)) want_full_turn();
  if (const auto* report = std::get_if<link::Report>(&message); report && report->seats.value) {
    seating_.hear_gateway(*report->seats.value, report->lineage.value.at(report->epoch));
    follow_seats(now);
  }
  desk_.said(route, message, now);
}

void Core::runtime_said(const runtime::Outcome& outcome, Instant now) {
  now_ = now;
  if (!std::holds_alternative<runtime::Ran>(outcome)) want_full_turn();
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
  want_full_turn();
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (settings.names.at(slot) != settings_.names.at(slot)) peers_.replaced(slot);
  }
  settings_ = std::move(settings);
  seating_.list(settings_.listed);
  calm_.disturb(now);
  gateways_.configure(settings_.gateways, now);
  node_.set_gateways(settings_.gateways.size());
}

bool Core::is_steady() const {
  const bool leads = node_.role() == log::Role::kLeader;
  return node_.epoch() == epoch_ && node_.leader() && node_.counts() &&
         node_.epoch_is_committed() && node_.has_state() && leads == serving() && !rests() &&
         server_.is_steady();
}

bool Core::turn_is_short(Instant now) const {
  return now < std::min(full_turn_at_, review_.deadline()) && is_steady();
}

void Core::turn(Instant now) {
  now_ = now;
  owes_full_turn_ = turn_is_short(now);
  if (owes_full_turn_) return take_short_turn(now);
  take_full_turn(now);
  full_turn_at_ = is_steady() ? std::min(now + kLongestShortTurns, node_.deadline()) : now;
}

void Core::take_short_turn(Instant now) {
  node_.tally(now);
  server_.take_short_turn(now);
  leadership_.turn(reporter_.stored(), now);
  ask_host(now);
  node_.send_proposals();
  assert_order();
  send_messages();
  keeper_.turn(now);
}

void Core::take_full_turn(Instant now) {
  log_bound_.turn({server_.checkpoint(), server_.transferring() || server_.deaths().is_unfit(),
                   server_.wish(), server_.may_go_back(), server_.coming_checkpoint(), next_cut()},
                  now);
  desk_.follow_roster(now);
  seating_.belong_to(node_.group());
  seating_.follow_history(node_.lineage());
  seat_desk_.turn(now);
  follow_seats(now);
  node_.tick(now, hints_);
  leadership_.end_if_deposed(now);
  if (std::exchange(epoch_, node_.epoch()) != epoch_) epoch_changed(now);

  server_.turn(now);
  peers_.learn(server_.memory().doubts());
  if (const Execution* execution = server_.execution()) {
    claims_.verified(execution->digests().verified());
  }
  if (auto verdict = coroner_.judge(serving(), now)) {
    // A replay begins another Primary, which would take the server's computing for an outage.
    if (serving()) leadership_.primary()->put_time_in(verdict->entry, now);
    carry_out(*verdict, server_, node_);
  }

  if (leadership_.begin_if_elected(now)) {
    review_.became_primary(now);
    hearsay_.became_primary();
  }
  if (leadership_.primary()) desk_.lead_roster(now);
  leadership_.turn(reporter_.stored(), now);
  if (const Primary* primary = leadership_.primary()) peers_.learn(primary->gate().doubts());
  ask_host(now);
  rest_or_wake(now);
  supervisor_.turn(now);

  sources_.look(peers_, now);
  hints_ = choose_hints(now);
  node_.tick(now, hints_);
  assert_order();
  announcer_.turn(now);
  send_messages();
  if (const std::optional<Slot> peer = node_.take_probe()) environment_.links.probe(*peer);
  if (node_.group() != 0) reporter_.remember(seating_.note());
  reporter_.remember_kept_connections(leadership_.keeps_connections_into());
  keeper_.turn(now);
}

std::optional<Index> Core::next_cut() const {
  const Execution* execution = server_.execution();
  if (!execution) return server_.checkpoint();
  return server_.checkpointer().cutting().value_or(execution->delivered());
}

void Core::send_messages() {
  for (log::Outgoing& outgoing : node_.take_messages()) {
    environment_.links.send_to_peer(outgoing.to, outgoing.channel, std::move(outgoing.message));
  }
}

void Core::rest_or_wake(Instant now) {
  if (calm_.look(now) == rests()) return;
  peers_.set_resting(!rests(), now);
  gateways_.set_resting(rests(), now);
  if (!rests()) review_.wake(now);
}

log::Hints Core::choose_hints(Instant now) const {
  log::Hints hints = supervisor_.hints();
  hints.rests = rests();
  hints.keeps_log = server_.transferring();
  hints.shunned = would_forget_doubt(group());
  hints.full = log_bound_.is_full();
  // Until the primary has released output, the group may yet need every copy of the server.
  if (claims_.last_released().epoch == node_.epoch())
    hints.sources = sources_for_a_skip(group(), now);
  if (const Primary* primary = leadership_.primary()) hints.strained = primary->is_strained(now);
  const bool card_is_full = hints.strained && server_.lag(now) <= kStrain;
  peers_.for_each(now, [&](Slot slot, const Condition& peer) {
    const std::optional<CheckpointWish>& wish = peer.health.checkpoints.wish;
    if (wish && wish->from != settings_.slot &&
        (wish->is_shortcut || !node_.peer(slot).has_state)) {
      hints.needless.at(slot) = wish->at_least;
    } else if (card_is_full && !wish && !sources_.has(slot, now) && node_.peer(slot).has_state &&
               node_.peer(slot).skippable > kLongestBacklogOnAFullCard) {
      hints.needless.at(slot) = node_.commit().index;
    }
  });
  const uint64_t memory = environment_.host.host_room().memory;
  hints.longest_backlog = longest_backlog(memory, settings_.log_size);
  // A replay after a death must not have less memory than the run that died.
  const bool is_frugal = server_.deaths().is_retrying() || server_.deaths().is_unfit();
  if (!is_frugal && (!node_.has_state() || server_.rejoin().has_backlog())) {
    hints.own_backlog = own_backlog(memory);
  }
  return hints;
}

void Core::epoch_changed(Instant now) {
  calm_.disturb(now);
  reporter_.report_again();
  hearsay_.epoch_changed();
  lag_.limit(node_.replicated());
  review_.epoch_changed();
}

void Core::ask_host(Instant now) {
  if (!server_.sound()) return;
  const Primary* primary = leadership_.primary();
  const bool logs = primary && primary->is_confirmed();
  questions_.turn(server_.execution()->effects().open_requests(),
                  logs ? std::optional(primary->epoch()) : std::nullopt, now);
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

Instant Core::deadline(Instant now) const {
  if (server_.has_more_to_deliver()) return now;
  const Primary* primary = leadership_.primary();
  return std::min({node_.deadline(), keeper_.deadline(), review_.deadline(),
                   owes_full_turn_ ? full_turn_at_ : kNever,
                   primary ? primary->deadline(now) : kNever});
}

}  // namespace understudy::replica
