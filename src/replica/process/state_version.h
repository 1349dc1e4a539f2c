// The stamp that tells a state folder of this release from one that must be upgraded first.
#pragma once

#include "base/files.h"

namespace understudy::replica {

// Throws if the stamp is a later release's.
bool is_stamped(const Path& state);
// Throws, with what to run, if it holds state and no stamp. It changes nothing.
void refuse_old_state(const Path& state);
// Durably. A new folder gets it before any state.
void stamp_state(const Path& state);

}  // namespace understudy::replica
