#include "tests/process/commands.h"

namespace understudy::runtime {

std::string run_job(Rig& rig, JobStart start) {
  const JobId id = rig.next_index();
  start.merges_output = true;
  std::string said;
  for (Ran ran = rig.run({ToJob{id, ToJob::Kind::kOpen, std::move(start)}});; ran = rig.run()) {
    for (const FromJob& reply : ran.job_replies) {
      said += text_of(reply.output[0].after(said.size()));
      if (!reply.status && !reply.gone) continue;
      rig.run({ToJob{id, ToJob::Kind::kLeave}});
      return said + reply.remark;
    }
  }
}

std::string take_snapshot(Rig& rig) {
  rig.let_pass(1s);
  return run_job(rig, {.command = {"snapshot", "take"}, .is_built_in = true});
}

}  // namespace understudy::runtime
