// The restart rule: when a replica may vote, grant leases and count towards a commit.
//
// An old disk looks valid from inside, so a replica that starts trusts nothing that it remembers
// until witnesses have told it what it may have promised. Either both peers do, or one peer and
// every gateway do. In the second case the absent peer may hold epochs and entries that nobody else
// knows of, so the group moves to a new era: a range of epochs above any that it could have won.
//
// The gateways may not know of a command's reply, but then it waited for all three disks. So a log
// that was empty or damaged also borrows the end of a whole one as its floor. Until it has reached
// that, only another whole log can lower it.
//
// A replica that stopped cleanly needs fewer: its seal shows that the disk is as it left it, and
// one peer and one gateway can tell that it has not counted since.
//
// Peers that restarted together may all have old disks, so the gateways get time to speak too. And
// whenever a gateway turns out to know of an entry that the log has lost, nobody counts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/protocol/delivery.h"
#include "log/protocol/history.h"
#include "log/protocol/joining.h"
#include "log/protocol/peers.h"
#include "log/protocol/trust.h"

namespace understudy::log {

class Standing {
 public:
  Standing(const Options& options, History& history, const Peers& peers, const Delivery& delivery);

  void set_gateways(size_t count);
  void set_gateway(size_t gateway, const std::optional<GatewayReport>& report,
                   const Lineage& lineage = {});
  std::vector<Allegiance> allegiances_of_gateways() const;
  const Lineage& lineage() const { return lineage_; }
  // Whether a node that names these is of this replica's group, and of no foreign history.
  bool is_ours(GroupId group, const Lineage& lineage) const;
  // Adopt the age of lineage() after each of these.
  void follow(const Lineage& lineage) { lineage_.follow(lineage); }
  void follow_gateways();
  // For an epoch that has been adopted, perhaps from a checkpoint.
  void follow_epoch() { lineage_ = lineage_.at(history_.epoch()); }
  // For a group's founder: there is nothing that it could have forgotten.
  void found();
  void trust(const Trust& trust);
  void doubt_log();
  void seal();
  // Before the entry that opens its epoch.
  void begin_to_lead();
  const Memo& memo() const { return memo_; }

  // The epoch that the gateways, a peer's request or this replica's own new era call for.
  Epoch required_epoch(bool has_leader) const;
  // Weighs the witnesses. Call it once required_epoch() has been adopted.
  void update(bool has_leader, Instant now);
  // Adopt it after update().
  Epoch least_epoch() const { return least_epoch_; }
  Instant deadline() const { return std::min(asking_at_, waiting_until_); }

  bool counts() const;
  bool took_the_disks_word() const { return took_the_disks_word_; }
  // For a leader: whether a gateway knows of more than it holds. Its disk was put back, then, and
  // it may have won an epoch for the second time.
  bool is_behind_gateways() const {
    return memo_.lost || gateways_committed() > history_.last().position;
  }
  // The least that a candidate's log must reach to get this replica's vote.
  Position vote_threshold() const;
  bool state_is_within_reach() const;
  bool may_stand() const;
  // Fills in what this replica tells its peers as their witness.
  void testify(Status& status) const;
  std::string obstacle(bool has_leader) const;

 private:
  // Epochs that this incarnation has led, with no other leader's entry between.
  struct Reign {
    Epoch last_epoch = 0;
    Position inherited;
  };

  Position may_have_been_confirmed() const;
  bool is_vouched_for() const;
  bool in_group(const Peer& peer) const;
  bool is_witness(const Peer& peer) const;
  bool awaits_first_election(const Peer& peer) const;
  bool is_whole(const Peer& peer) const;
  const GatewayReport* report_of(size_t gateway) const;
  size_t gateway_witnesses() const;
  bool every_gateway_is_witness() const;
  bool is_given_up(Position position) const;
  bool has_lost(const GatewayReport& report) const;
  Position gateways_committed() const;
  Position held_by_whole_peers() const;
  Epoch highest_era_on_two_disks() const;
  bool has_peer_to_go_on_with() const;
  bool floor_is_out_of_reach() const;

  void note_losses();
  void watch_leader(bool has_leader, Instant now);
  void hear_peers(Instant now);
  void time_the_network(Instant now);
  void hear_keeper();
  void wait_for_gateways(Position held, Instant now);
  void take_the_disks_word(Position held);
  void hear_gateways(bool has_leader, Instant now);
  void recover(Position floor);
  void set_floor(Position floor);
  void assert_rules() const;

  const Options& options_;
  History& history_;
  const Peers& peers_;
  const Delivery& delivery_;
  std::vector<std::optional<GatewayReport>> gateways_;
  std::vector<Lineage> gateways_lineages_;
  Lineage lineage_;
  Memo memo_;
  std::optional<Reign> reign_;
  uint64_t resets_at_loss_ = 0;
  std::optional<std::pair<Position, Instant>> led_from_;  // Its log's end, and since when.
  std::optional<Position> left_at_;  // By a leader that had time to send it more.
  bool recovered_ = false;
  bool took_the_disks_word_ = false;
  // The first epoch of the latest era that every future set of witnesses is sure to know of.
  // Nobody counts in a later one, so nobody is elected in it.
  Epoch vouched_era_ = 0;
  Epoch wanted_era_ = 0;
  Epoch least_epoch_ = 0;
  bool awaits_gateways_ = false;
  std::array<Incarnation, kReplicas> peers_heard_{};  // When both last were.
  Instant peers_heard_at_ = kNever;                   // Both, at the last update.
  Duration peers_heard_for_{};      // At other times there may have been no network.
  Instant waiting_until_ = kNever;  // For the gateways, once both peers have testified.
  Instant asking_at_ = kNever;      // For `wanted_era_`. Never, once it has asked.
};

}  // namespace understudy::log
