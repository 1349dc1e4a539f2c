// The old releases kept in the runtime's state what this one keeps in the volume: which of the
// host's folders each scratch directory lies over, and which names the server has removed there.
#pragma once

#include "volume/files_only.h"

namespace understudy::cli {

// From the last checkpoint in an old release's state folder.
volume::Mirrors read_old_mirrors(const Path& state);

}  // namespace understudy::cli
