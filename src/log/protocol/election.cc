#include "log/protocol/election.h"

#include <algorithm>

#include "base/error.h"

namespace understudy::log {
namespace {

constexpr int kRanksForReluctance = 3;
// Over long round trips, deferring to a rival would cost more than both standing at once.
constexpr Duration kLongestWaitPerRank = 25ms;
// Resigning is never needed for safety and costs an election, so a leader is slower to doubt.
constexpr int kLeaderPatienceFactor = 4;
constexpr Duration kShortReign = 2s;
constexpr int kSuspectsByChance = 3;
// A hypervisor or a queue can hold up a kernel too. Where that has happened, it may again, and for
// twice as long.
constexpr Duration kMemoryOfStalls = 10min;
// Lightly loaded groups may be hundreds to a machine, whose programs then wait this long for a CPU.
constexpr Duration kLeewayForCrowding = 300ms;

}  // namespace

Election::Election(const Options& options, History& history, Peers& peers, const Standing& standing,
                   Instant now)
    : options_(options),
      history_(history),
      peers_(peers),
      standing_(standing),
      silence_(2 * options.beat, peers.rest()),
      probing_(options.beat, peers.rest()) {
  go_without_leader(now + options.suspicion);
}

Duration Election::longest_round_trip() const {
  Duration longest{};
  for (const Peer& peer : peers_) {
    if (peer.connected) longest = std::max({longest, peer.round_trip, peer.distance.get()});
  }
  return longest;
}

// Two candidates at once are harmless, but the second would depose the first for nothing.
Duration Election::stagger() const {
  const Slot first = (owner_of(history_.epoch()) + 1) % kReplicas;
  int rank = (options_.slot + kReplicas - first) % kReplicas;
  // If that peer has had no leader for a while and is not asking for votes, it is no rival.
  if (rank == 1 && leader_ && !peers_[first].status.led && !early_trial_) rank = 0;
  if (rivals_reluctance_ > reluctance_) return 0ns;
  return (rank + (reluctance_ - rivals_reluctance_) * kRanksForReluctance) *
         std::min(options_.beat / 2 + 2 * longest_round_trip(), kLongestWaitPerRank);
}

Duration Election::support_patience(const Peer& peer) const {
  const Duration patience = std::max(kLeaderPatienceFactor * options_.suspicion, crowding_);
  return std::max(patience, peers_.patience_with(peer) + peer.round_trip) + peer.status.beat;
}

// The round trips are counted at their latest length, since a freeze inflates them for a moment.
Instant Election::time_to_stand() const {
  return stand_at_ + round_trips_awaited_ * longest_round_trip();
}

void Election::stand_after(Instant time, int round_trips) {
  stand_at_ = time;
  round_trips_awaited_ = round_trips;
}

void Election::go_without_leader(Instant stand_from, int round_trips) {
  stand_after(stand_from + stagger(), round_trips);
  role_ = Role::kFollower;
  leader_.reset();
  trial_open_ = false;
}

void Election::adopt(Epoch epoch, Instant now) {
  if (epoch <= history_.epoch()) return;
  Promise promise = history_.promise();
  promise.epoch = epoch;
  history_.set_promise(promise);
  early_trial_.reset();
  leader_.reset();
  go_without_leader(now + options_.suspicion, 1);
}

void Election::heard_leader(Instant now) {
  leader_ = owner_of(history_.epoch());
  INVARIANT(role_ == Role::kFollower && leader_ != options_.slot);
  trial_open_ = false;
  early_trial_.reset();
  silence_.heard(now, peers_.patience_with(peers_[*leader_]) + leeway_for_churn(now));
  plan_probes(peers_[*leader_], now);
}

// An answer may queue behind a burst of output, which only a wide path is sure to clear soon.
void Election::plan_probes(const Peer& leader, Instant now) {
  const std::optional<Duration> queue = leader.inflow.time_for(options_.burst_bytes);
  const Duration beat = options_.beat;
  is_light_ = !queue || leader.status.beat > beat;
  if (is_light_) return probing_.heard(now + peers_.least_patience_with(leader) * 2 / 3, 1h);
  const Duration overdue = std::clamp(4 * leader.inflow.usual_gap(), beat / 2, beat + beat / 4);
  const Duration trip = std::max(beat, *queue) + std::max(leader.round_trip, leader.distance.get());
  const Duration stall = now < leader.stalled_at + kMemoryOfStalls ? leader.stall : 0ns;
  probing_.heard(now + overdue + leeway_for_churn(now), std::max(trip, 2 * stall - overdue));
}

void Election::probe_answered(Instant now) {
  if (!is_light_) probing_.answered(now);
  if (!may_probe()) return;
  silence_.allow(peers_.least_patience_with(peers_[*leader_]) +
                 std::max(is_light_ ? kLeewayForCrowding : 0ns, crowding_));
}

bool Election::finds_machine_gone(Instant now) {
  if (!may_probe() || !probing_.has_failed(now)) return false;
  peers_[*leader_].seems_gone_since = peers_[*leader_].last_heard;
  return true;
}

void Election::note_suspicion(Instant now) {
  if (std::exchange(suspected_epoch_, history_.epoch()) == history_.epoch()) return;
  suspects_ = now - std::exchange(suspected_at_, now) < kShortReign ? suspects_ + 1 : 1;
}

// On a narrow path, each new leader's first burst can hold up its beats and so depose it.
Duration Election::leeway_for_churn(Instant now) const {
  if (suspects_ <= kSuspectsByChance || now - suspected_at_ >= kShortReign) return 0ns;
  return std::min((suspects_ - kSuspectsByChance) * options_.suspicion, options_.longest_suspicion);
}

void Election::heard_follower(const Peer& peer, Instant now) {
  if (role_ == Role::kLeader && peer.status.counts) silence_.heard(now, support_patience(peer));
}

void Election::lost(Slot peer, Instant now) {
  if (leader_ == peer) go_without_leader(now);
}

Duration Election::leeway_for_distance() const {
  const Peer& leader = peers_[*leader_];
  return std::min(leader.distance.get(), leader.round_trip);
}

void Election::receive(Slot from, const VoteRequest& request, Instant now) {
  if (request.trial && leader_) {
    if (role_ == Role::kLeader) return;
    // Patience allows for a lost beat to be sent again. A silence on two paths is not that.
    if (!early_trial_) silence_.shorten(leeway_for_distance(), now);
    early_trial_.emplace(from, request);
  } else if (request.trial || from == owner_of(history_.epoch())) {
    answer(from, request, now);
  }
}

bool Election::answer(Slot from, const VoteRequest& request, Instant now) {
  if (!standing_.counts()) return false;
  if (request.last < standing_.vote_threshold() || (shunned_ >> from & 1) != 0) {
    // That peer cannot win with this replica's vote, so there is no point in deferring to it.
    // But a leader that resigned often has the longest log, and the other two can do without it.
    // And two that have the third's vote in turn would depose each other for ever.
    const bool was_just_elected = now < elected_at_ + options_.suspicion;
    if (!was_just_elected && !trial_open_ && role_ == Role::kFollower) {
      stand_after(std::min(stand_at_, std::max(now, resigned_until_)), 0);
    }
    return false;
  }
  if (!request.trial) {
    // An answer to this replica's own trial may follow the request, and must not depose the winner.
    trial_open_ = false;
    stand_after(std::max(stand_at_, now + options_.suspicion), 1);
  }
  const bool with_note = !request.trial && options_.make_vote_note;
  peers_.send(from, Channel::kControl,
              Vote{request.trial, with_note ? options_.make_vote_note() : Bytes{}});
  return true;
}

void Election::receive(Slot from, const Vote& vote, Instant now) {
  if (!standing_.may_stand()) return;
  if (vote.trial) {
    if (trial_open_) stand(now);
  } else if (role_ == Role::kCandidate) {
    INVARIANT(owner_of(history_.epoch()) == options_.slot && from != options_.slot);
    role_ = Role::kLeader;
    leader_ = options_.slot;
    elected_at_ = now;
    trial_open_ = false;
    vote_note_ = vote.note;
    silence_.heard(now, support_patience(peers_[from]) + peers_[from].distance.get());
  }
}

void Election::take_over(Instant now) {
  if (standing_.may_stand()) stand(now);
}

void Election::resign(Instant now) {
  if (role_ != Role::kLeader) return;
  resigned_until_ = now + options_.longest_suspicion;
  go_without_leader(resigned_until_);
}

void Election::canvass(bool trial, Instant now) {
  trial_open_ = trial;
  stand_after(now + options_.suspicion, 2);
  for (const Peer& peer : peers_) {
    peers_.send(peer.slot, Channel::kControl, VoteRequest{trial, history_.last().position});
  }
}

void Election::stand(Instant now) {
  INVARIANT(standing_.may_stand());
  Epoch epoch = history_.epoch() + 1;
  while (owner_of(epoch) != options_.slot) ++epoch;
  adopt(epoch, now);
  role_ = Role::kCandidate;
  canvass(false, now);
}

void Election::tick(Instant now) {
  const bool unfit = role_ != Role::kFollower && !standing_.may_stand();
  const bool silent = leader_ && (silence_.is_too_long(now) || finds_machine_gone(now));
  if (silent) note_suspicion(now);
  if (unfit || silent) go_without_leader(now);
  if (leader_) return;
  // That peer missed the leader first, so it is likely the nearer, and it is a round trip ahead.
  if (early_trial_ && answer(early_trial_->first, early_trial_->second, now)) {
    stand_after(now + options_.suspicion, 1);
  }
  early_trial_.reset();
  if (now >= time_to_stand() && standing_.may_stand()) canvass(true, now);
}

Instant Election::deadline() const {
  if (leader_) return std::min(silence_.deadline(), may_probe() ? probing_.deadline() : kNever);
  return standing_.may_stand() ? time_to_stand() : kNever;
}

}  // namespace understudy::log
