#include "replica/progress.h"

#include "replica/core.h"

namespace understudy::replica {

Progress Core::progress(Instant now) const {
  const Index last = node_.last().index;
  Progress progress{.wanted = last,
                    .appended = last,
                    .replicated = node_.replicated(),
                    .stored = node_.durable(),
                    .committed = node_.commit().index};
  const Execution* execution = server_.execution();
  if (!execution) return progress;
  progress.runs_server = true;
  progress.writes_checkpoint = server_.checkpointer().in_progress().has_value();
  progress.delivered = execution->delivered();
  progress.executed = execution->executed();
  if (!serving()) return progress;
  progress.serving = true;
  if (execution->stack().events_are_urgent(now)) ++progress.wanted;
  if (const auto& held = execution->effects().held(); !held.empty()) {
    progress.first_held = held.front().index;
    progress.last_held = held.back().index;
  }
  progress.link_is_full = primary_->link_is_full();
  if (progress.link_is_full) progress.packets_sent = execution->stack().counters().packets_out;
  return progress;
}

}  // namespace understudy::replica
