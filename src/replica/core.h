// One replica, without I/O. Its owner feeds in what has happened, calls turn(), and sleeps until
// something more happens or deadline() passes.
#pragma once

#include <deque>
#include <memory>

#include "replica/commit/reporter.h"
#include "replica/policy/succession.h"
#include "replica/policy/write_timing.h"
#include "replica/primary.h"
#include "replica/progress.h"
#include "replica/server/coroner.h"
#include "replica/status.h"

namespace understudy::replica {

class Core {
 public:
  // Where a copy of the server runs and has not diverged.
  struct alignas(4) Soundness {
    bool own = false;
    bool of_a_peer = false;
    bool own_is_strained = false;
  };

  struct Restart {
    uint64_t request = 0;  // The same if it is repeated.
    bool force = false;    // Settles for a copy of the server that is in dispute, and kills it.
    bool kill = false;     // Any copy. It takes `force`.
  };

  // `checkpoint` is the note of the committed checkpoint, if there is a sound one.
  Core(Settings settings, const Environment& environment, const log::Recovered& recovered,
       std::optional<CheckpointNote> checkpoint, Instant now);

  // Links. Nothing from one may be passed in after anything from the link that replaced it.
  void peer_link_changed(Slot peer, log::Channel channel, bool up, Instant now);
  void peer_said(Slot peer, const PeerMessage& message, Instant now);
  void gateway_control_lost(Route route);
  void gateway_data_changed(Route route, bool up);
  void gateway_said(Route route, const link::ToReplica& message, Instant now);

  // Results of what was asked of the Environment.
  void disk_finished(const log::DiskResult& result);
  void runtime_said(const runtime::Outcome& outcome, Instant now);
  void host_answered(runtime::HostAnswer answer);
  void transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now);
  void checkpoint_is_damaged(const std::string& message, Instant now);
  // Has a checkpoint replace all that the log holds now.
  void log_is_damaged() {
    node_.keep_for_no_peer();
    server_.want_checkpoint(node_.last().index);
  }
  void disk_share_changed(uint64_t log_size, uint64_t volume_room);

  void turn(Instant now);
  Instant deadline(Instant now) const;

  // The operator's requests. Each throws an Error if it cannot be met.
  void form(const CheckpointNote& checkpoint, Instant now);
  Slot switch_over(std::optional<Slot> successor, Instant now);
  // Returns how long the server should be given to stop, or nothing if it is being killed.
  std::optional<Duration> restart_server(const Restart& restart, Instant now);
  // Whether a restart that was asked for after that many starts has yet to lead to another.
  bool awaits_restart(uint64_t starts) {
    return is_stranded() || primary_or_throw().control().rests_at(starts);
  }
  void reload_server(int32_t signal);
  // Drops it unless this replica serves.
  void tell_job(runtime::ToJob message);
  // Returns the index that the checkpoint will reach.
  Index request_checkpoint();
  void drain(bool draining) { draining_ = draining; }
  void trust(Instant now) { node_.trust(now); }
  // Clients may have seen more than trusted disks hold, so the next primary resets them all first.
  void end_connections_at_takeover() { connections_are_void_ = !node_.leader(); }
  // All but the slot, the virtual address and the processor may change.
  void reconfigure(Settings settings, Instant now);

  Status status(Instant now) const;
  Progress progress(Instant now) const;
  Soundness soundness(Instant now) const {
    Soundness found{.own = server_.sound(), .own_is_strained = server_.lag(now) > kStrain};
    peers_.for_each(now,
                    [&](Slot, const Condition& peer) { found.of_a_peer |= peer.health.sound; });
    return found;
  }
  const std::deque<Takeover>& takeovers() const { return takeovers_; }
  bool serving() const { return primary_ && primary_->serving(); }
  // The number of the takeover since which it has served without a break.
  std::optional<uint64_t> serving_since() const {
    return serving() ? std::optional(takeover_count_) : std::nullopt;
  }
  const log::Node& node() const { return node_; }
  const Peers& peers() const { return peers_; }

 private:
  // Who led before this replica, as far as it knows.
  struct Predecessor {
    Slot slot;
    Instant last_heard;
    std::string handed_over;  // Why, if it did.
  };

  GroupView view() const { return {settings_, node_, gateways_, peers_}; }
  log::Options log_options();
  Health health() const;
  Condition condition(Instant now) const;
  link::Grant grant(uint64_t serial) const;
  Primary& primary_or_throw();
  // Whether it leads, and its runtime has died in an entry that it has yet to get past.
  bool is_stranded() const;
  void restart_stranded_server(bool force, Instant now);
  size_t gateway_number(Route route) const;

  void hear(Slot peer, const Condition& condition, Instant now);
  void hear(Slot peer, const Digests& report);
  void hear(Route route, GatewayRoster::Gateway& gateway, const link::Report& report, Instant now);
  void assert_order() const;
  void store_and_report(Instant now);
  void carry_out(const Coroner::Verdict& verdict);
  void follow_role(Instant now);
  void end_primary();
  void run_primary(Instant now);
  void record_takeover(Instant now);
  void hand_over(Succession::Choice choice, Instant now);
  void review(Instant now);
  Succession::Tenure tenure() const;
  void announce(Instant now);

  std::string describe_role() const;
  std::string why_not_ready(Instant now) const;

  Settings settings_;
  Environment environment_;
  Instant now_;
  GatewayRoster gateways_;
  Peers peers_;
  log::Node node_;
  Claims claims_;
  LagMeter lag_;
  ServerLifecycle server_;
  Reporter reporter_;
  WriteTiming write_timing_;
  Succession succession_;
  Coroner coroner_;
  std::unique_ptr<Primary> primary_;

  log::Hints hints_;
  Epoch epoch_ = 0;  // At the last turn.
  bool connections_are_void_ = false;
  bool draining_ = false;
  std::string handing_over_;
  Instant next_hand_over_;
  Instant next_review_;
  Instant next_condition_;
  Health announced_health_;
  bool announced_reach_ = false;
  link::Grant announced_grant_;
  Instant last_traffic_;
  Index commit_heard_ = 0;
  bool in_touch_ = false;  // Whether a primary has said how far the log goes, since the last gap.
  std::optional<Predecessor> predecessor_;
  std::optional<Index> unmatched_at_;
  std::deque<Takeover> takeovers_;
  uint64_t takeover_count_ = 0;
};

}  // namespace understudy::replica
