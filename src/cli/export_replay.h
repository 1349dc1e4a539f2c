// Brings a stopped replica's files up to date. Its checkpoint may be old, and the writes since then
// exist only as the log entries that made the server do them.
#pragma once

#include "base/files.h"
#include "base/position.h"

namespace understudy::cli {

struct Replayed {
  Position end;
  bool is_whole = true;  // Or else damage may have taken later entries.
};

// Copies the state folder into `scratch`, runs the server there over the rest of the log, and
// commits a checkpoint in scratch/volume. `state` is only read.
Replayed replay_log(const Path& state, const Path& scratch, bool despite_damage);

}  // namespace understudy::cli
