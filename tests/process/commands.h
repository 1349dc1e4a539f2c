// What the operator's commands put into a rig's log.
#pragma once

#include "tests/process/rig.h"

namespace understudy::runtime {

// As `understudy exec`. Returns what the job wrote, and then the runtime's remark.
std::string run_job(Rig& rig, JobStart start);
// Returns its name.
std::string take_snapshot(Rig& rig);

}  // namespace understudy::runtime
