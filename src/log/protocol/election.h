// Who leads: failure detection, pre-votes and votes.
//
// Each epoch has one possible candidate, so votes cannot split and nobody records whom it voted
// for. Nor does a vote wait for the disk: a replica that restarts learns its epoch from witnesses.
#pragma once

#include "log/protocol/history.h"
#include "log/protocol/peers.h"
#include "log/protocol/probing.h"
#include "log/protocol/standing.h"

namespace understudy::log {

class Election {
 public:
  Election(const Options& options, History& history, Peers& peers, const Standing& standing,
           Instant now);

  Role role() const { return role_; }
  std::optional<Slot> leader() const { return leader_; }
  const Bytes& vote_note() const { return vote_note_; }
  void set_hints(const Hints& hints) {
    reluctance_ = hints.reluctance;
    rivals_reluctance_ = hints.rivals_reluctance;
    crowding_ = hints.crowding;
    shunned_ = hints.shunned;
  }

  // Does nothing unless `epoch` is higher than the present one.
  void adopt(Epoch epoch, Instant now);

  // These are for messages of the present epoch.
  void heard_leader(Instant now);
  void heard_follower(const Peer& peer, Instant now);
  void receive(Slot from, const VoteRequest& request, Instant now);
  void receive(Slot from, const Vote& vote, Instant now);
  void take_over(Instant now);
  void resign(Instant now);

  // The peer restarted, resigned or hung up, so there is no need to wait out its silence.
  void lost(Slot peer, Instant now);
  std::optional<Slot> take_probe() { return probing_.take_probe() ? leader_ : std::nullopt; }
  void probe_answered(Instant now);

  void tick(Instant now);
  Instant deadline() const;

 private:
  Duration longest_round_trip() const;
  Duration stagger() const;
  Duration support_patience(const Peer& peer) const;
  Duration leeway_for_distance() const;
  bool may_probe() const { return leader_ && role_ != Role::kLeader && !peers_.rest().is_on(); }
  void plan_probes(const Peer& leader, Instant now);
  bool finds_machine_gone(Instant now);
  void note_suspicion(Instant now);
  Duration leeway_for_churn(Instant now) const;
  Instant time_to_stand() const;
  void stand_after(Instant time, int round_trips);
  void go_without_leader(Instant stand_from, int round_trips = 0);
  // Returns whether it gave its vote.
  bool answer(Slot from, const VoteRequest& request, Instant now);
  void canvass(bool trial, Instant now);
  void stand(Instant now);

  const Options& options_;
  History& history_;
  Peers& peers_;
  const Standing& standing_;
  Role role_ = Role::kFollower;
  std::optional<Slot> leader_;
  Silence silence_;  // Of the leader; on the leader, of all its followers.
  Probing probing_;
  bool is_light_ = false;  // The leader's load.
  Duration crowding_{};
  Instant stand_at_;
  int round_trips_awaited_ = 0;  // Beyond `stand_at_`.
  Instant resigned_until_ = Instant::min();
  Instant elected_at_ = Instant::min();
  Epoch suspected_epoch_ = 0;
  Instant suspected_at_;
  int suspects_ = 0;  // Leaders that fell silent one soon after another, up to that one.
  bool trial_open_ = false;
  int reluctance_ = 0;
  int rivals_reluctance_ = 0;
  uint8_t shunned_ = 0;
  // A peer may miss the leader a moment before this replica does.
  std::optional<std::pair<Slot, VoteRequest>> early_trial_;
  Bytes vote_note_;
};

}  // namespace understudy::log
