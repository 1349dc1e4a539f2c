#include "replica/supervisor.h"

#include "replica/progress.h"

namespace understudy::replica {

void Supervisor::turn(Instant now) {
  if (now >= review_.deadline() || announcer_.health_has_changed()) review_role(now);
}

log::Hints Supervisor::hints() const {
  log::Hints hints = review_.hints();
  hints.skipping = laggards_.skipping();
  return hints;
}

void Supervisor::watch_service(Instant now) {
  service_.look(progress_of(replica_, now), review_.commit_distance(), now);
  if (Primary* primary = leadership_.primary()) primary->set_outage(service_.is_outage());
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
  const Primary* primary = leadership_.primary();
  review_.measure(primary && primary->rests(), now);
  watch_service(now);
  paths_.look(now);
  review_.decide({.condition = announcer_.condition(now),
                  .tenure = leadership_.tenure(),
                  .vouched = replica_.server.survey().vouched(),
                  .transferring = replica_.server.transferring(),
                  .standstill = service_.standstill(),
                  .without_commit = service_.without_commit(),
                  .overdue_questions = replica_.questions.overdue(now)},
                 now);
}

}  // namespace understudy::replica
