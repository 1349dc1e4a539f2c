#include "replica/supervisor.h"

#include "replica/progress.h"

namespace understudy::replica {
namespace {

// The meters' clock goes no further between two reviews. The rest was a freeze, which the peers
// have dealt with, and which says nothing of any part. No lease may go by this clock.
constexpr Duration kLongestTick = 150ms;

Duration commit_distance(const GroupView& group) {
  std::optional<Duration> nearest;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (slot == group.settings.slot || !group.node.peer(slot).connected) continue;
    nearest = std::min(nearest.value_or(Duration::max()), group.node.distance_to(slot));
  }
  return nearest.value_or(0ns);
}

bool repairs_a_peer(const GroupView& group, Instant now) {
  bool found = false;
  group.peers.for_each(now, [&](Slot, const Condition& peer) {
    found |= !peer.health.sound || peer.load.lag >= kReadyLag;
  });
  return found;
}

std::optional<RoleReview::Server> describe(const Execution* execution) {
  if (!execution) return std::nullopt;
  return RoleReview::Server{.starts = execution->note().starts,
                            .is_alive = execution->server_alive() || execution->starting(),
                            .listens = execution->stack().counters().listeners > 0};
}

}  // namespace

void Supervisor::turn(Instant now) {
  if (now >= review_.deadline() || announcer_.health_has_changed()) review_role(now);
}

log::Hints Supervisor::hints() const {
  log::Hints hints = review_.hints();
  hints.skipping = laggards_.skipping();
  return hints;
}

void Supervisor::watch_service(Duration awake, Instant now) {
  service_.look(progress_of(replica_, now), commit_distance(replica_), awake);
  if (Primary* primary = leadership_.primary()) primary->heed(service_);
  const std::optional<Slot> laggard =
      laggards_.look(service_.without_commit(), replica_.server.sound(), now);
  if (!laggard) return;
  environment_.host.report(
      Severity::kWarning,
      fmt::format(
          "commits need {}, which is far behind: it skips its backlog, and copies a checkpoint",
          replica_.settings.names.at(*laggard)));
  environment_.links.clear_data_link(*laggard);
}

void Supervisor::review_role(Instant now) {
  const Duration longest = replica_.peers.rest().is_on() ? kRest : kLongestTick;
  const Duration awake = std::min(now - std::exchange(reviewed_at_, now), longest);
  const Duration worked_before = std::exchange(worked_, environment_.host.time_worked());
  watch_service(awake, now);
  paths_.look(!review_.meter().has_relapsed(now), now);
  Waits waits = replica_.waits(now);
  // No successor would do better.
  const Primary* primary = leadership_.primary();
  if (primary && primary->gate().stalls_in_doubt()) waits[Cause::kRelease] = 0ns;
  const bool repairs = primary && repairs_a_peer(replica_, now);
  if (std::exchange(stored_, replica_.node.durable()) != stored_) stored_at_ = now;
  // Its log may fall behind its own checkpoints and copies. That is no fault while the disk works.
  if (repairs || (primary && replica_.server.checkpointer().in_progress())) {
    waits[Cause::kDisk] =
        std::max(std::min(waits[Cause::kDisk], now - stored_at_), replica_.server.read_wait(now));
  }
  if (primary && primary->window().waits_for_own_checkpoint()) waits[Cause::kDisk] = kPenalty;
  review_.review({.waits = waits,
                  .awake = awake,
                  .worked = worked_ - worked_before,
                  .fills_card = repairs || !paths_.paths().chokes.empty()},
                 {.condition = announcer_.condition(now),
                  .tenure = leadership_.tenure(),
                  .vouched = replica_.server.survey().vouched(),
                  .transferring = replica_.server.transferring(),
                  .server = describe(replica_.server.execution())},
                 now);
}

}  // namespace understudy::replica
