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
  if (const Primary* primary = leadership_.primary()) {
    if (primary->gate().stalls_in_doubt()) waits[Cause::kRelease] = 0ns;
    // The log fills this card, and a backup wins its race only because its own is idle.
    if (const auto& limit = primary->window().tightest();
        limit && limit->backlog == Backlog::kCommits)
      waits[Cause::kPath] = 0ns;
  }
  review_.review({.waits = waits, .awake = awake, .worked = worked_ - worked_before},
                 {.condition = announcer_.condition(now),
                  .tenure = leadership_.tenure(),
                  .vouched = replica_.server.survey().vouched(),
                  .transferring = replica_.server.transferring(),
                  .server = describe(replica_.server.execution())},
                 now);
}

}  // namespace understudy::replica
