#include "replica/status.h"

#include "replica/policy/backup_choice.h"
#include "replica/seat_desk.h"

namespace understudy::replica {
namespace {

// No failover takes as long.
constexpr Duration kLongestPause = 1500ms;

std::string describe_stopping(const runtime::Stopping& stopping) {
  return fmt::format("the server has had its stop signal, and is started again once these end: {}",
                     stopping.remaining);
}

std::string describe_role(const log::Node& node, const ServerLifecycle& server) {
  if (node.group() == 0) return "empty";
  if (node.role() == log::Role::kLeader) return "primary";
  if (node.role() == log::Role::kCandidate) return "candidate";
  return node.has_state() && !server.transferring() && !server.diverged_at() ? "backup"
                                                                             : "rebuilding";
}

std::string describe(Cause cause, const ReplicaView& replica) {
  if (cause != Cause::kServer) return std::string(rule_for(cause).words);
  const Execution& execution = *replica.server.execution();
  return fmt::format(
      "its server is {} log entries behind",
      std::max(replica.known_commit(), execution.delivered()) - execution.executed());
}

bool is_recomputing(const ReplicaView& replica, Instant now) {
  return replica.server.server_silence(now) >= kSpinning && replica.coroner.is_replaying();
}

std::string names_of(Slots slots, const ReplicaView& replica) {
  std::vector<std::string> names;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if ((slots & only(slot)) != 0) names.push_back(replica.settings.names.at(slot));
  }
  return fmt::to_string(fmt::join(names, " and "));
}

// Where both peers computed the same, and not what this replica had logged on its own word.
std::optional<Index> answered_against_both(const ReplicaView& replica, Instant now) {
  std::vector<DigestAt> theirs;
  replica.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<MemoryNews>& news = peer.health.checkpoints.memory.value;
    if (news && news->contradicted.index != 0) theirs.push_back(news->contradicted);
  });
  if (theirs.size() < kReplicas - 1 || theirs[0] != theirs[1]) return std::nullopt;
  return theirs[0].index;
}

// One machine that keeps differing alone is likelier to be at fault than the server.
std::string describe_divergences(const ReplicaView& replica, Index last, Instant now) {
  bool is_alone = true;
  replica.peers.for_each(
      now, [&](Slot, const Condition& peer) { is_alone &= !peer.health.last_divergence; });
  if (!is_alone) return describe_nondeterminism(last);
  return fmt::format(
      "{}'s copy of the server has differed from the other two more than once, last at log entry "
      "{}. Test that machine's memory. If it is sound, try the server with `understudy check`",
      replica.settings.names.at(replica.settings.slot), last);
}

std::string describe_doubt(const ReplicaView& replica) {
  return fmt::format(
      "the server's memory differs between replicas, and is in doubt on {} until it matches "
      "another machine's. If this stays, test the machines' memory, and then run `understudy "
      "restart`",
      names_of(replica.peers.doubts().all(), replica));
}

std::string describe_lack_of_primary(const ReplicaView& replica) {
  const Slots shunned = would_forget_doubt(replica);
  if (shunned == 0) return "the group has no primary";
  return fmt::format(
      "the group has no primary, and {} may not lead: its memory is in doubt, and its release "
      "would not heed that. Upgrade it, or bring back the third replica",
      names_of(shunned, replica));
}

std::string describe_lack_of_state(const ReplicaView& replica) {
  const log::Node& node = replica.node;
  bool has_older_state = replica.server.stored_base().has_value();
  std::vector<std::string> absent;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == replica.settings.slot) continue;
    const log::PeerView peer = node.peer(slot);
    has_older_state |= peer.connected && peer.has_state;
    if (!peer.connected) absent.push_back(replica.settings.names.at(slot));
  }
  if (node.leader() || node.state_is_within_reach() || !has_older_state) {
    return "it is waiting for a checkpoint from a peer";
  }
  return fmt::format(
      "it was being rebuilt, and no checkpoint within reach joins its log. Bring back {}, or go on "
      "from an older state with `understudy trust`",
      absent.empty() ? "a disk that has one" : fmt::to_string(fmt::join(absent, " or ")));
}

}  // namespace

std::string why_not_ready(const ReplicaView& replica, Instant now) {
  const log::Node& node = replica.node;
  const ServerLifecycle& server = replica.server;
  // Peers of an earlier release take a replica for the holder without saying so.
  if (!replica.seating.takes_part() || !node.counts()) {
    if (std::string why = why_unseated(replica.seating); !why.empty()) return why;
  }
  if (server.lacks_room_for_a_copy() && !server.execution()) {
    return "its disk has no room for a new checkpoint beside the old one, which it deletes only "
           "while both peers are ready and have every block that it has. Bring them back, or free "
           "some space";
  }
  if (server.transferring()) return "it is copying a checkpoint from a peer";
  if (std::string obstacle = node.obstacle(); !obstacle.empty()) return obstacle;
  if (!node.has_state() || node.needs_checkpoint()) return describe_lack_of_state(replica);
  const Execution* execution = server.execution();
  const Incidents::Record& record = server.record();
  if (const std::optional<Death> death = server.deaths().stuck()) {
    const std::string obstacle = replica.coroner.obstacle(now);
    return fmt::format("its runtime keeps dying {} log entry {}: {}{}{}",
                       death->restoring ? "as it restores the checkpoint before" : "in",
                       death->at.entry, death->message, obstacle.empty() ? "" : ". ", obstacle);
  }
  if (!execution) return record.trouble.empty() ? "it is restoring its checkpoint" : record.trouble;
  if (const std::optional<Index> index = server.diverged_at()) {
    return fmt::format(
        "its copy of the server diverged by log entry {}. If no replica has a good copy, "
        "`understudy restart --force` resets all connections and keeps the primary's files",
        *index);
  }
  if (!node.leader() || !node.epoch_is_committed()) return describe_lack_of_primary(replica);
  if (!replica.hearsay.in_touch()) return "it has not yet heard how far the log goes";
  // A server that waits for its disk is silent and behind too.
  if (server.losses().obstacle())
    return "its server needs a block that is damaged on every replica";
  if (replica.disk_wait(now) >= kReadyLag) return describe(Cause::kDisk, replica);
  if (is_recomputing(replica, now)) {
    return "its server is repeating a long computation that it finished before: wait for it. If "
           "that never ends, check the state folder's disk";
  }
  const Primary* primary = replica.leadership.primary();
  if (primary && !primary->gate().obstacle().empty()) return primary->gate().obstacle();
  if (const auto cause = hold_up(replica.waits(now))) return describe(*cause, replica);
  if (server.memory().awaits_verdict(now))
    return "its memory is a copy that is in doubt, and has yet to match the others'";
  if (server.memory().awaits_sweep(now)) {
    return fmt::format("its memory is a copy of {}'s, which has yet to match the primary's",
                       replica.settings.names.at(third_of(replica.settings.slot, *node.leader())));
  }
  const Condition* leader = replica.peers.find(*node.leader(), now);
  // After the primary's crash, a gateway needs both backups for its lease.
  if (const uint32_t reached = replica.gateways.reached(now);
      leader && reached < leader->gateways.reached.size()) {
    return reached == 0 ? "it reaches no gateway" : "it reaches fewer gateways than the primary";
  }
  if (const auto cause = hold_up(replica.fitness(now).waits)) {
    return cause == Cause::kGateway
               ? describe(*cause, replica)
               : "it gave up leading a moment ago, since its clients were not being served";
  }
  // The two could not elect one of them.
  const Slot other = kReplicas - replica.settings.slot - *node.leader();
  if (leader && leader->fitness.working_peers == kReplicas - 1 && !node.peer(other).takes_entries) {
    return fmt::format("it cannot reach {}, the other backup", replica.settings.names.at(other));
  }
  if (primary && !primary->control().obstacle().empty()) {
    return primary->control().obstacle();
  }
  if (primary && !primary->serving()) return "it is taking over";
  if (primary && replica.gateways.awaits_admission(now)) {
    return "the gateways that it reaches are new, and may carry nothing until an earlier one or "
           "all three replicas know of them. List and start an earlier gateway, or start the "
           "replica that is away, "
           "if need be with an empty state folder";
  }
  if (execution->note().retired_at != 0 || execution->is_switching())
    return "the group is moving to another runtime";
  if (execution->starting()) return "the server is starting";
  if (execution->stack().counters().listeners == 0) {
    if (execution->stopping()) return describe_stopping(*execution->stopping());
    if (!record.last_exit) return "the server does not listen yet";
    return fmt::format("the server {}, and does not listen", describe_exit(*record.last_exit));
  }
  return "";
}

Status status_of(const ReplicaView& replica, Instant now) {
  const log::Node& node = replica.node;
  const ServerLifecycle& server = replica.server;
  const Primary* primary = replica.leadership.primary();
  Status status{.group = node.group(),
                .role = describe_role(node, server),
                .epoch = node.epoch(),
                .primary = node.leader(),
                .why_not_ready = why_not_ready(replica, now),
                .counts = node.counts(),
                .serving = replica.leadership.serving(),
                .draining = replica.review.draining(),
                .lag = server.lag(now),
                .disk_wait = replica.disk_wait(now),
                .committed = node.commit().index,
                .gateways_reached = replica.gateways.reached(now),
                .checkpoint = server.checkpoint(),
                .checkpoints = server.checkpointer().figures(),
                .server_starts = server.survey().starts(),
                .server_silence = is_recomputing(replica, now) ? 0ns : server.server_silence(now),
                .takeovers = replica.leadership.takeovers().count(),
                .record = server.record()};
  if (const Rejoin& rejoin = server.rejoin(); node.group() != 0 &&
                                              rejoin.state() != Rejoin::State::kInStep &&
                                              !status.why_not_ready.empty()) {
    status.rejoin = rejoin.name();
    status.rejoin_left = rejoin.time_left();
  }
  if (const HoldUp still = replica.service.standstill(); primary && still.wait >= kLongestPause) {
    status.standstill = describe(still.cause, replica);
  } else if (status.serving && replica.gateways.awaits_admission(now)) {
    status.standstill = "no gateway may carry it";
  }
  if (server.checkpoint()) status.program = choose_runtime(replica, server.survey().program());
  if (const Execution* execution = server.execution()) {
    status.executed = execution->executed();
    status.server_alive = execution->server_alive();
    if (const auto& stopping = execution->stopping()) {
      status.server_stopping = stopping->remaining;
      status.record.notices.push_back(describe_stopping(*stopping));
    } else if (status.server_alive && execution->has_met_stop()) {
      status.server_stopping = "the processes that have just had the signal";
    }
    status.tcp = execution->stack().counters();
    status.volume = execution->volume();
    status.listening_ports = execution->stack().listening_ports();
    status.addresses_without_listener = execution->stack().addresses_without_listener();
  }
  if (status.serving) {
    status.outage_rules = primary->outage_rules();
    status.window_bytes = primary->window().size();
    status.held_by = primary->window().tightest();
  }
  if (primary && primary->hold_needs_old_runtime() && status.program && status.program->moves()) {
    status.program->obstacle = "the server's clock is late";
    status.runtime_awaits_clock = true;
  }
  std::ranges::copy(notices_of_seats(replica, now), std::back_inserter(status.record.notices));
  if (primary && primary->clock().ahead() > 2s) {
    status.record.notices.push_back(fmt::format(
        "the server's clock is {} s ahead of the machines', and runs a tenth slow until they catch "
        "up; `understudy restart` resets it",
        primary->clock().ahead() / 1s));
  }
  if (primary && primary->clock().ahead() < -2s) {
    status.record.notices.push_back(
        fmt::format("after an outage, the server's clock is {} s behind the machines', and runs {} "
                    "until it has caught up; `understudy restart --set-clock` resets it",
                    -primary->clock().ahead() / 1s,
                    primary->outage_rules().hurries ? "five times as fast" : "1% fast"));
  }
  for (Slot slot = 0; primary && slot < kReplicas; ++slot) {
    if (!primary->outruns(slot)) continue;
    status.record.notices.push_back(fmt::format(
        "{}'s machine is too slow for this load: its server gained nothing while the primary's "
        "rested a quarter of the time. Give it a faster or less busy one",
        replica.settings.names.at(slot)));
  }
  if (primary && replica.peers.doubts().all() != 0) status.doubt = describe_doubt(replica);
  if (const std::optional<Death> death = server.deaths().cannot_cut()) {
    status.record.notices.push_back(
        fmt::format("{}'s runtime keeps dying as it writes checkpoints: {}",
                    replica.settings.names.at(replica.settings.slot), death->message));
  }
  if (const std::optional<Index> differed = replica.leadership.unmatched_at()) {
    status.nondeterminism = describe_nondeterminism(*differed);
  } else if (status.record.divergences > 1) {
    status.nondeterminism =
        describe_divergences(replica, status.record.last_divergence.value(), now);
  }
  if (const std::optional<Index> entry = answered_against_both(replica, now)) {
    status.nondeterminism = fmt::format(
        "up to log entry {}, {} answered while no backup was in step, and both then computed "
        "something else, and the same. Clients may have been sent wrong bytes, and every replica "
        "now has its memory. Test that machine's memory, check the files, and run `understudy "
        "restart`",
        *entry, replica.settings.names.at(replica.settings.slot));
  }
  return status;
}

Soundness soundness_of(const ReplicaView& replica, Instant now) {
  Soundness found{.own = replica.server.sound(),
                  .own_is_strained = replica.server.lag(now) > kStrain};
  replica.peers.for_each(
      now, [&](Slot, const Condition& peer) { found.of_a_peer |= peer.health.sound; });
  return found;
}

}  // namespace understudy::replica
