// Samba's sessions that use a folder.
#pragma once

#include "base/files.h"

namespace understudy::shares {

// Returns once those that had anything open in it have ended.
void end_sessions_in(const Path& folder);

}  // namespace understudy::shares
