// One replica, without I/O. Its owner feeds in what has happened, calls turn(), and sleeps until
// something more happens or deadline() passes. It passes each event to the parts that it concerns,
// and runs them in order.
//
// A request wakes a replica several times, each time with cold caches, so its price is the code
// that runs. While a healthy replica hears only of requests, it therefore takes short turns, which
// move them along and decide nothing else. journal/short-turns.md has the figures.
#pragma once

#include "replica/announcer.h"
#include "replica/commit/reporter.h"
#include "replica/gateway_desk.h"
#include "replica/log_keeper.h"
#include "replica/operator_requests.h"
#include "replica/policy/log_bound.h"
#include "replica/policy/recent_sources.h"
#include "replica/progress.h"
#include "replica/status.h"
#include "replica/supervisor.h"

namespace understudy::replica {

class Core {
 public:
  // `checkpoint` is the note of the committed checkpoint, if there is a sound one.
  Core(Settings settings, const Environment& environment, const log::Recovered& recovered,
       const std::optional<CheckpointNote>& checkpoint, Instant now);

  // Links. Nothing from one may be passed in after anything from the link that replaced it.
  void peer_link_changed(Slot peer, log::Channel channel, bool up, Instant now);
  void peer_said(Slot peer, const PeerMessage& message, Instant now);
  void probe_answered(Instant now);
  void gateway_control_lost(Route route);
  void gateway_data_changed(Route route, bool up);
  void gateway_said(Route route, const link::ToReplica& message, Instant now);

  // Roll calls. Links to a peer may be made only if the seating of each end admits the other. When
  // severances() rises they must be closed, and until another comes up that peer is not heard.
  uint64_t severances(Slot peer) const { return severances_.at(peer); }
  const Seating& seating() const { return seating_; }
  Introduction introduction() const { return seating_.introduction(); }
  void peer_introduced(const Introduction& caller, Instant now);
  // See Seating::find().
  void peer_answered(Slot peer, const Seat& dialled, const std::optional<Introduction>& answer,
                     Instant now);
  // It has been ousted, and its disk knows. The owner must make a new Core.
  bool must_start_again() const;

  // Results of what was asked of the Environment.
  void disk_finished(const log::DiskResult& result);
  void runtime_said(const runtime::Outcome& outcome, Instant now);
  void host_answered(runtime::HostAnswer answer);
  void copy_is_staged(const CheckpointNote& checkpoint) { server_.copy_is_staged(checkpoint); }
  void transfer_ended(const std::optional<CheckpointNote>& checkpoint, Instant now);
  void image_fetched(Bytes image) { server_.image_fetched(std::move(image)); }
  void checkpoint_is_damaged(const std::string& message, Instant now);
  void blocks_examined(std::vector<BlockFinding> found) {
    server_.blocks_examined(std::move(found));
  }
  // Has a checkpoint replace all that the log holds now.
  void log_is_damaged();
  // The checkpoint has a bad block that a newer one may be rid of.
  void replace_checkpoint(bool rewrite_memory);

  void disk_share_changed(uint64_t log_size, uint64_t volume_room);
  // All but the slot, its own place, the holder, the virtual address and the processor may change.
  void reconfigure(Settings settings, Instant now);
  OperatorRequests& requests() {
    want_full_turn();
    return requests_;
  }

  void turn(Instant now);
  // Whether the next turn is a short one, in which the owner may leave its own chores too.
  bool turn_is_short(Instant now) const;
  Instant deadline(Instant now) const;
  // For a clean stop, after the last turn. The owner should wait until the disk has finished.
  void seal() { keeper_.seal(now_); }

  Status status(Instant now) const { return status_of(view_, now); }
  Progress progress(Instant now) const { return progress_of(view_, now); }
  Soundness soundness(Instant now) const { return soundness_of(view_, now); }
  const Takeovers& takeovers() const { return leadership_.takeovers(); }
  bool serving() const { return leadership_.serving(); }
  bool rests() const { return peers_.rest().is_on(); }
  const log::Node& node() const { return node_; }
  std::optional<log::Base> checkpoint() const { return server_.stored_base(); }
  const Peers& peers() const { return peers_; }
  const GatewayRoster& gateways() const { return gateways_; }

 private:
  GroupView group() const { return {settings_, node_, gateways_, peers_}; }
  log::Options log_options(const StoredNote& note);
  ServerLifecycle::Handlers server_handlers();

  void want_full_turn() { full_turn_at_ = Instant::min(); }
  bool is_steady() const;
  void take_short_turn(Instant now);
  void take_full_turn(Instant now);
  std::optional<Index> next_cut() const;
  void send_messages();
  void hear(Slot peer, const Condition& condition, Instant now);
  void hear(Slot peer, const Digests& report);
  void hear_early_conditions(Instant now);
  void follow_seats(Instant now);
  void epoch_changed(Instant now);
  void ask_host(Instant now);
  void rest_or_wake(Instant now);
  log::Hints choose_hints(Instant now) const;
  void assert_order() const;

  Settings settings_;
  Environment environment_;
  Instant now_;
  // As of the last turn.
  Epoch epoch_ = 0;
  log::Hints hints_;
  Instant full_turn_at_ = Instant::min();
  bool owes_full_turn_ = false;

  Seating seating_;
  Seats followed_seats_ = seating_.seats();
  std::array<bool, kReplicas> is_severed_{};
  std::array<uint64_t, kReplicas> severances_{};
  bool took_part_ = true;
  GatewayRoster gateways_;
  Peers peers_;
  // What an empty replica has been told, by peers that may turn out to be foreign.
  std::map<Slot, Condition> early_conditions_;
  Hearsay hearsay_;
  log::Node node_;
  Claims claims_;
  Reporter reporter_{node_, claims_};
  LagMeter lag_;
  ServerLifecycle server_;
  LogBound log_bound_{group(), node_, environment_.storage};
  RecentSources sources_;
  HostQuestions questions_{environment_.host};
  ServiceWatch service_;
  Coroner coroner_;
  Leadership leadership_;
  RoleReview review_;
  PathReview paths_{group(), environment_.links};
  ReplicaView view_{group(),  claims_,     reporter_, hearsay_, server_,  questions_, service_,
                    coroner_, leadership_, review_,   paths_,   seating_, log_bound_};
  Calm calm_{view_};
  Announcer announcer_;
  GatewayDesk desk_{view_, gateways_, node_, claims_, leadership_, review_, paths_, announcer_};
  Supervisor supervisor_{view_, service_, leadership_, review_, paths_, announcer_, environment_};
  LogKeeper keeper_{node_, reporter_, gateways_, server_, environment_};
  SeatDesk seat_desk_{view_, seating_, leadership_, review_, now_};
  OperatorRequests requests_{view_, node_, server_, leadership_, review_, seat_desk_};
};

}  // namespace understudy::replica
