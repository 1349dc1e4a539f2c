// The runtime is no sandbox. So a command of root's runs it only as the owner of the state folder,
// or as a user who owns nothing.
#pragma once

#include <functional>

#include "base/files.h"

namespace understudy::cli {

// For the calling thread, and those that it starts. It keeps the right to read any file, as the
// packaged service has, and passes that on to programs.
void become_owner_of(const Path& state);

// Both give `work` a name for the folder `place`. If the caller is root, they give that folder to
// another user. `work` runs as that user, and its programs have no privilege at all.
using Work = std::function<void(const Path&)>;
void work_as_stranger(const Path& place, const Work& work);
// As a stranger, if the owner is root.
void work_as_owner_of(const Path& state, const Path& place, const Work& work);

}  // namespace understudy::cli
