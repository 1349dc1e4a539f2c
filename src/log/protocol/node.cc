#include "log/protocol/node.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/overloaded.h"
#include "log/protocol/delivery.h"
#include "log/protocol/drain.h"
#include "log/protocol/election.h"
#include "log/protocol/follower.h"
#include "log/protocol/history.h"
#include "log/protocol/joining.h"
#include "log/protocol/leader.h"
#include "log/protocol/peers.h"
#include "log/protocol/standing.h"

namespace understudy::log {
namespace {

// Nobody's failover waits on a follower's Status, so followers speak less often.
constexpr int kLeaderBeatsPerFollowerBeat = 5;

}  // namespace

struct Node::State {
  State(Options given, const Recovered& recovered, Instant start)
      : options(std::move(given)), now(start), history(options, recovered) {}

  GroupId group() const { return history.promise().group; }

  void set_time(Instant time) {
    now = std::max(now, time);
    has_news = true;
  }

  // Gives the replica the Leader or Follower that its role and epoch call for.
  void settle_role() {
    if (role_epoch != history.epoch()) {
      role_epoch = history.epoch();
      leader.reset();
      follower.reset();
    }
    if (election.role() != Role::kLeader) {
      leader.reset();
    } else if (!leader) {
      standing.begin_to_lead();
      leader.emplace(options, history, peers, delivery);
    }
  }

  void adopt(Epoch epoch) {
    election.adopt(epoch, now);
    if (age_of(history.epoch()) > standing.lineage().age()) standing.follow_epoch();
    settle_role();
  }

  // The `trust` of 0.5.0 has each replica count for itself, perhaps on top of its peer's new age.
  // So a history that has neither an id nor an entry takes such a replica's for its successor.
  Lineage understand(const Lineage& said, Epoch epoch) const {
    Lineage own = standing.lineage();
    const bool is_being_begun =
        history.last().position.epoch < own.age() && own.histories.back().id == 0;
    if (!is_being_begun || said != Lineage() || age_of(epoch) <= own.age()) return said.at(epoch);
    own.begin({age_of(epoch)});
    return own;
  }

  bool meet(GroupId named, const Lineage& lineage) {
    if (!standing.is_ours(named, lineage)) return false;
    standing.follow(lineage);
    adopt(standing.lineage().age());
    return true;
  }

  // It can weigh what the gateways have said only now.
  void join(const Allegiance& named) {
    history.set_promise({named.group, 0, {}, true});
    standing.follow(named.lineage);
    standing.follow_gateways();
    adopt(standing.lineage().age());
  }

  bool admit(Peer& peer, const Message& message) {
    const auto* status = std::get_if<Status>(&message.body);
    if (!status && (message.from != peer.incarnation || message.to != options.incarnation)) {
      return false;
    }
    // Only a Status says which history an age belongs to.
    if (!status && (group() == 0 || message.group != group() || peer.is_foreign ||
                    age_of(message.epoch) > age_of(peer.epoch))) {
      return false;
    }
    peer.group = message.group;
    peer.last_heard = now;
    if (status) {
      const Allegiance named{message.group, understand(status->lineage.value, message.epoch)};
      if (!accept(peer, named, message.epoch)) return false;
      if (message.from != peer.incarnation) forget(peer.slot);
      peers.note_status(peer.slot, message, *status, now);
    } else if (const auto* append = std::get_if<Append>(&message.body)) {
      uint64_t bytes = 0;
      for (const Entry& entry : append->entries) bytes += entry.payload.size();
      peer.inflow.add(std::ssize(append->entries), bytes, now);
    }
    return message.group != 0;
  }

  bool accept(Peer& peer, const Allegiance& named, Epoch epoch) {
    if (group() == 0) {
      if (!joining.should_join(peer.slot, named, epoch, standing.allegiances_of_gateways(), now)) {
        return named.group == 0;
      }
      join(named);
    }
    peer.is_foreign = false;
    peer.refusal.clear();
    if (named.group == 0 || meet(named.group, named.lineage)) return true;
    forget(peer.slot);
    peer.connected = false;
    peer.status = {};
    peer.is_foreign = named.group == group();
    if (peer.is_foreign) return false;
    peer.refusal = fmt::format(
        "it belongs to group {:016x}, not to this one ({:016x}); if its data is not needed, "
        "empty its state folder",
        named.group, group());
    return false;
  }

  // Disowns what an earlier incarnation of the peer said about its disk.
  void forget(Slot slot) {
    if (leader) leader->peer_restarted(slot);
    if (slot == owner_of(history.epoch())) follower.reset();
    election.lost(slot, now);
  }

  void dispatch(const Peer& peer, const Message::Body& body) {
    const Slot from = peer.slot;
    const auto as_follower = [&](auto&& act) {
      if (from != owner_of(history.epoch())) return;
      if (!follower) follower.emplace(history, peers);
      // Entries can trail a leader's resignation, which comes on the other link.
      // On a narrow path they can also trail its death, by as long as their backlog takes.
      const bool still_beats =
          peers.rest().silence(peer.status_arrived, now) < options.longest_suspicion;
      if (peer.epoch < history.epoch() || (peer.status.role != Role::kFollower && still_beats)) {
        election.heard_leader(now);
      }
      act();
    };
    const auto as_leader = [&](const auto& answer) {
      if (!leader) return;
      leader->receive(from, answer);
      election.heard_follower(peer, now);
    };
    std::visit(Overloaded{
                   [&](const Status& status) { note_role(peer, status); },
                   [&](const VoteRequest& request) { election.receive(from, request, now); },
                   [&](const Vote& vote) { election.receive(from, vote, now); },
                   [&](const TakeOver&) { as_follower([&] { election.take_over(now); }); },
                   [&](const Append& append) { as_follower([&] { follower->receive(append); }); },
                   [&](const Rebase& rebase) {
                     as_follower([&] { follower->receive(rebase, delivery.has_state()); });
                   },
                   [&](const Accepted& accepted) { as_leader(accepted); },
                   [&](const Rejected& rejected) { as_leader(rejected); },
               },
               body);
  }

  void note_role(const Peer& peer, const Status& status) {
    if (status.role == Role::kLeader && peer.slot == owner_of(history.epoch())) {
      election.heard_leader(now);
      if (follower) follower->heard_of_commit(status.commit);
    } else if (status.role == Role::kFollower) {
      election.lost(peer.slot, now);
    }
    if (status.led) election.heard_follower(peer, now);
  }

  Duration beat() const {
    if (leader) return idle ? options.idle_beat : options.beat;
    const std::optional<Slot> leading = election.leader();
    const Duration pace = leading ? peers[*leading].status.beat : options.beat;
    return std::clamp(pace, options.beat, std::max(options.beat, options.idle_beat)) *
           kLeaderBeatsPerFollowerBeat;
  }

  void announce() {
    // A group that a power loss could still erase must not spread.
    if (history.durable_promise().group != group()) return;
    Status status;
    standing.testify(status);
    status.role = election.role();
    status.has_state = delivery.has_state();
    status.led = election.leader().has_value();
    status.commit = history.commit();
    status.ration = drain.ration();
    status.beat = beat();
    peers.announce(status, now);
  }

  Options options;
  Instant now;
  History history;
  Peers peers{options, history};
  Delivery delivery{options, history, peers};
  Standing standing{options, history, peers, delivery};
  Election election{options, history, peers, standing, now};
  Joining joining;
  Drain drain;
  std::optional<Leader> leader;
  std::optional<Follower> follower;
  Epoch role_epoch = 0;
  std::optional<Slot> hung_up;  // A leader whose control link broke since the last tick.
  bool idle = false;
  bool has_news = true;  // Something has happened since the last tick.
};

Node::Node(Options options, const Recovered& recovered, std::optional<Base> checkpoint, Instant now)
    : state_(std::make_unique<State>(std::move(options), recovered, now)) {
  INVARIANT(state_->options.slot < kReplicas && state_->options.incarnation != 0);
  if (group() != 0) {
    if (checkpoint) install(*checkpoint);
  } else if (last().index != 0) {
    // Whatever is here could be from any group.
    state_->history.reset({});
    state_->history.take_replaced();
  }
}

Node::~Node() = default;

void Node::receive(Slot from, const Message& message, Instant now) {
  State& state = *state_;
  state.set_time(now);
  Peer& peer = state.peers[from];
  if (!state.admit(peer, message)) return;
  state.adopt(message.epoch);
  if (message.epoch != epoch()) return;
  state.dispatch(peer, message.body);
  state.settle_role();
  state.delivery.check_replaced();
}

void Node::link_up(Slot peer, Channel channel) {
  state_->has_news = true;
  state_->peers.set_link(peer, channel, true);
  if (state_->leader && channel == Channel::kData) state_->leader->data_link_came_up(peer);
}

void Node::link_down(Slot peer, Channel channel) {
  state_->has_news = true;
  state_->peers.set_link(peer, channel, false);
  if (channel == Channel::kControl) state_->joining.lost(peer);
  if (channel == Channel::kControl && leader() == peer) state_->hung_up = peer;
}

void Node::probe_answered(Instant now) {
  state_->set_time(now);
  state_->election.probe_answered(state_->now);
}

bool Node::meet(GroupId group, Epoch epoch, const Lineage& lineage, Instant now) {
  state_->set_time(now);
  return state_->meet(group, lineage.at(epoch));
}

void Node::gateway_reported(size_t gateway, const GatewayReport& report, const Lineage& lineage,
                            Instant now) {
  meet(report.group, report.epoch, lineage, now);
  state_->standing.set_gateway(gateway, report, lineage.at(report.epoch));
}

void Node::gateway_lost(size_t gateway) {
  state_->has_news = true;
  state_->standing.set_gateway(gateway, std::nullopt);
}

void Node::set_gateways(size_t count) {
  state_->has_news = true;
  state_->standing.set_gateways(count);
}

void Node::set_retain_bytes(uint64_t bytes) {
  state_->options.retain_bytes = bytes;
}

void Node::keep_log_from(std::optional<Index> index) {
  state_->delivery.keep_from(index);
}

void Node::disk_finished(const DiskResult& result) {
  state_->has_news = true;
  state_->history.disk_finished(result);
}

void Node::tick(Instant now, const Hints& hints) {
  State& state = *state_;
  state.set_time(now);
  state.idle = hints.idle;
  state.peers.set_resting(hints.rests, state.now);
  state.election.set_hints(hints);
  if (state.leader) state.leader->set_hints(hints);
  if (state.hung_up) state.election.lost(*std::exchange(state.hung_up, {}), state.now);
  state.adopt(state.standing.required_epoch(leader().has_value()));
  state.standing.update(leader().has_value(), state.now);
  state.adopt(state.standing.least_epoch());
  const bool had_leader = leader().has_value();
  if (state.leader && state.standing.is_behind_gateways()) state.election.resign(state.now);
  state.election.tick(state.now);
  state.settle_role();
  if (state.leader) state.leader->tick(state.now);
  if (state.follower) state.follower->tick(counts(), hints.full);
  state.delivery.tidy(state.leader ? std::optional(state.leader->sent_to_all()) : std::nullopt,
                      hints);
  state.drain.update(oldest_unfinished_write(), state.history.written(), state.now);
  state.announce();
  state.has_news = had_leader != leader().has_value();
}

void Node::tally(Instant now) {
  State& state = *state_;
  state.set_time(now);
  if (state.leader) state.leader->tally();
  if (state.follower) state.follower->tally(counts());
  state.drain.update(oldest_unfinished_write(), state.history.written(), state.now);
}

void Node::send_proposals() {
  State& state = *state_;
  if (state.leader && state.leader->sent_to_all() < last().index) state.leader->send(state.now);
  state.has_news = false;
}

Instant Node::deadline() const {
  const State& state = *state_;
  if (state.has_news) return state.now;
  const bool may_announce = state.history.durable_promise().group == group();
  return std::min({may_announce ? state.peers.deadline() : kNever, state.standing.deadline(),
                   state.election.deadline(), state.leader ? state.leader->deadline() : kNever});
}

std::vector<Outgoing> Node::take_messages() {
  return state_->peers.take_messages();
}

std::optional<Slot> Node::take_probe() {
  return state_->election.take_probe();
}

std::vector<Read> Node::take_reads() {
  return state_->history.take_reads();
}

std::optional<Unwritten> Node::unwritten() const {
  return state_->history.unwritten();
}

std::optional<Write> Node::take_write() {
  return state_->history.take_write(state_->now);
}

uint64_t Node::write_note(Bytes note) {
  return state_->history.write_note(std::move(note));
}

uint64_t Node::durable_note() const {
  return state_->history.durable_note();
}

const Memo& Node::memo() const {
  return state_->standing.memo();
}

void Node::seal() {
  state_->standing.seal();
}

bool Node::can_propose() const {
  return state_->leader && state_->leader->can_propose();
}

Index Node::propose(SharedBytes payload) {
  INVARIANT(state_->leader);
  state_->has_news = true;
  return state_->leader->propose(std::move(payload));
}

void Node::hold_third_copy(bool holds) {
  if (state_->leader) state_->has_news |= state_->leader->hold_third_copy(holds);
}

const Entry* Node::next_entry() {
  return state_->delivery.next();
}

void Node::mark_delivered() {
  state_->delivery.advance();
}

Index Node::delivered() const {
  return state_->delivery.delivered();
}

void Node::rewind() {
  state_->delivery.rewind();
}

bool Node::delivered_is_void() const {
  return state_->delivery.is_void();
}

Base Node::base_at(Index index) const {
  return state_->history.at(index);
}

std::vector<Position> Node::epochs_through(Index index) const {
  return state_->history.epochs_through(index);
}

void Node::recall_epochs(const std::vector<Position>& epochs) {
  if (has_state()) state_->history.recall_epochs(epochs);
}

void Node::keep_for_no_peer() {
  state_->delivery.keep_for_no_peer();
}

void Node::discard_through(Index index) {
  state_->delivery.discard_through(index);
}

void Node::drop_through(Index index) {
  INVARIANT(!state_->leader);
  state_->has_news = true;
  state_->history.trim(index);
}

void Node::install(const Base& checkpoint) {
  State& state = *state_;
  state.has_news = true;
  if (group() == 0) return;
  state.adopt(checkpoint.position.epoch);
  const bool log_replaced = state.delivery.install(checkpoint);
  INVARIANT(!(log_replaced && state.leader));
  if (state.follower && (log_replaced || state.follower->checkpoint_awaited())) {
    state.follower->ask_again();
  }
}

void Node::run_ahead(std::optional<Base> copy) {
  state_->delivery.run_ahead(copy);
}

bool Node::holds(const Base& base) const {
  return state_->history.holds(base);
}

void Node::forget_checkpoint() {
  state_->has_news = true;
  state_->delivery.forget_checkpoint();
}

bool Node::has_state() const {
  return state_->delivery.has_state();
}

bool Node::state_is_within_reach() const {
  return state_->standing.state_is_within_reach();
}

std::optional<CheckpointNeed> Node::needs_checkpoint() const {
  const State& state = *state_;
  const std::optional<Index> awaited =
      state.follower ? state.follower->checkpoint_awaited() : std::nullopt;
  if (has_state() && !awaited) return std::nullopt;
  // Only the leader's history, or one that it has checked, is sure to last.
  for (const Peer& peer : state.peers) {
    const bool checked = state.leader ? state.leader->has_joined(peer.slot) &&
                                            state.leader->matched(peer.slot) >= epoch_start()
                                      : leader() == peer.slot;
    if (checked && peer.connected && peer.status.has_state) {
      return CheckpointNeed{peer.slot, awaited.value_or(state.history.first_index())};
    }
  }
  return std::nullopt;
}

void Node::form(GroupId group, const Base& checkpoint, Instant now) {
  State& state = *state_;
  INVARIANT(group != 0 && checkpoint.position.epoch == 0 && checkpoint.position.index > 0);
  if (state.group() != 0) throw Error("this replica already belongs to a group");
  state.set_time(now);
  state.delivery.install(checkpoint);
  state.history.set_promise({.group = group});
  state.standing.found();
}

void Node::doubt_log() {
  state_->has_news = true;
  if (group() != 0) state_->standing.doubt_log();
}

void Node::trust(const Trust& trust, Instant now) {
  state_->set_time(now);
  if (group() == 0 || leader()) return;
  state_->standing.trust(trust);
  state_->adopt(trust.epoch);
}

void Node::extend(const Base& after, const std::vector<Entry>& entries, Instant now) {
  State& state = *state_;
  state.set_time(now);
  if (leader() || role() != Role::kFollower)
    throw Error("the group has a leader, or is electing one");
  if (group() == 0 || end() != after) throw Error("its log has changed meanwhile");
  state.follower.reset();
  for (const Entry& entry : entries) {
    if (entry.position.index != last().index + 1 || entry.position.epoch < last().epoch) {
      throw Error("entry {} is out of place", entry.position.index);
    }
    state.adopt(entry.position.epoch);
    state.history.append(entry);
  }
}

Base Node::end() const {
  return state_->history.last();
}

bool Node::hand_over(Slot successor, Instant now) {
  state_->set_time(now);
  return state_->leader && state_->leader->hand_over(successor, state_->now);
}

void Node::resign(Instant now) {
  state_->set_time(now);
  state_->has_news = true;
  state_->election.resign(state_->now);
  state_->settle_role();
}

bool Node::handing_over() const {
  return state_->leader && state_->leader->handing_over();
}

Incarnation Node::incarnation() const {
  return state_->options.incarnation;
}

bool Node::is_current(Slot peer, Incarnation incarnation) const {
  return state_->peers[peer].connected && state_->peers[peer].incarnation == incarnation;
}

GroupId Node::group() const {
  return state_->group();
}

const Lineage& Node::lineage() const {
  return state_->standing.lineage();
}

Epoch Node::epoch() const {
  return state_->history.epoch();
}

Role Node::role() const {
  return state_->election.role();
}

std::optional<Slot> Node::leader() const {
  return state_->election.leader();
}

Index Node::first_index() const {
  return state_->history.first_index();
}

Position Node::last() const {
  return state_->history.last().position;
}

bool Node::has_gone_on_without(Position entry) const {
  return state_->history.has_gone_on_without(entry);
}

Position Node::commit() const {
  return state_->history.at(state_->history.commit()).position;
}

Index Node::replicated() const {
  return state_->history.replicated();
}

bool Node::epoch_is_committed() const {
  return epoch() != 0 && commit().epoch == epoch();
}

Index Node::epoch_start() const {
  return state_->leader ? state_->leader->epoch_start() : 0;
}

const Bytes& Node::vote_note() const {
  return state_->election.vote_note();
}

bool Node::is_idle() const {
  const State& state = *state_;
  if (state.leader) return state.idle;
  return leader() && state.peers[*leader()].status.beat > state.options.beat;
}

bool Node::counts() const {
  return state_->standing.counts();
}

bool Node::took_the_disks_word() const {
  return state_->standing.took_the_disks_word();
}

std::string Node::obstacle() const {
  if (group() == 0 && state_->joining.is_in_doubt()) {
    return "it is empty, and its peers and the gateways do not agree which group it should join. "
           "Stop a replica whose disk is from another group or another use of `trust`, or restart "
           "gateways that know only an abandoned one";
  }
  return state_->standing.obstacle(leader().has_value());
}

PeerView Node::peer(Slot slot) const {
  const Peer& peer = state_->peers[slot];
  return {.connected = peer.connected,
          .takes_entries = peer.connected && peer.data_up,
          .follows = peer.connected && peer.epoch == epoch(),
          .last_heard = peer.last_heard,
          .round_trip = peer.round_trip,
          .incarnation = peer.incarnation,
          .group = peer.group,
          .counts = peer.status.counts,
          .has_state = peer.status.has_state,
          .is_rationed = peer.status.ration.has_value(),
          .matched = state_->leader ? state_->leader->matched(slot) : 0,
          .skippable = state_->leader ? state_->leader->skippable(slot) : 0,
          .refusal = peer.refusal};
}

Duration Node::distance_to(Slot slot) const {
  return state_->peers[slot].distance.get();
}

Index Node::durable() const {
  return state_->history.durable();
}

Duration Node::write_latency() const {
  return state_->history.write_latency();
}

std::optional<Instant> Node::oldest_unfinished_write() const {
  return state_->history.oldest_unfinished_write();
}

}  // namespace understudy::log
