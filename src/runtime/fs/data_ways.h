// Keeps the way to the data folders the same on a host that lacks it.
#pragma once

#include "runtime/channel/host_questions.h"

namespace understudy::runtime::fs {

// For a folder that the host lacks.
HostFacts stand_in_for(const std::string& path);
// If the step leads to a data folder, records it; or, if a cover made it, gives it the record's
// permissions.
void reconcile_way(WalkStep& step);

}  // namespace understudy::runtime::fs
