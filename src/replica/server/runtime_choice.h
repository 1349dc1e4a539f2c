// Whether a restart should move the group to the runtime that is installed, and when it may.
#pragma once

#include "replica/group/view.h"

namespace understudy::replica {

struct RuntimeChoice {
  runtime::ProgramId running;
  bool another_waits = false;  // It is the one in Settings::installed.
  std::string obstacle;        // Why a restart would not move to that one now.

  bool moves() const { return another_waits && obstacle.empty(); }
};

// A group moves only once every replica has the release, by what each last said, so that going back
// is possible until then.
RuntimeChoice choose_runtime(const GroupView& group, const runtime::ProgramId& running);

// Whether a backup with a sound copy has a checkpoint of that entry or a later one.
bool a_backup_has_checkpoint(const GroupView& group, Index at_least, Instant now);

}  // namespace understudy::replica
