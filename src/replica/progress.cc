#include "replica/progress.h"

namespace understudy::replica {

Progress progress_of(const ReplicaView& replica, Instant now) {
  const log::Node& node = replica.node;
  const Index last = node.last().index;
  Progress progress{.wanted = last,
                    .appended = last,
                    .replicated = node.replicated(),
                    .stored = node.durable(),
                    .committed = node.commit().index,
                    .leads = node.role() == log::Role::kLeader};
  if (const Index commit = progress.committed; commit < last) {
    progress.next_bytes = node.base_at(commit + 1).bytes - node.base_at(commit).bytes;
  }
  const Execution* execution = replica.server.execution();
  if (!execution) return progress;
  progress.runs_server = true;
  progress.writes_checkpoint = replica.server.checkpointer().in_progress().has_value();
  progress.delivered = execution->delivered();
  progress.executed = execution->executed();
  if (!replica.leadership.serving()) return progress;
  progress.serving = true;
  if (execution->stack().events_are_urgent(now)) ++progress.wanted;
  if (const auto& held = execution->effects().held(); !held.empty()) {
    progress.first_held = held.front().index;
    progress.last_held = held.back().index;
  }
  progress.link_is_full = replica.leadership.primary()->link_is_full();
  if (progress.link_is_full) progress.packets_sent = execution->stack().counters().packets_out;
  return progress;
}

}  // namespace understudy::replica
