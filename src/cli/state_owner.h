// A state folder holds a runtime and a server, and the runtime is no sandbox. So a command of
// root's runs them only as the folder's owner.
#pragma once

#include <functional>

#include "base/files.h"

namespace understudy::cli {

// For the calling thread, and those that it starts. It keeps the right to read any file, as the
// packaged service has, and passes that on to programs.
void become_owner_of(const Path& state);

// Gives `work` a name for the new folder `place`, which is the owner's. If the caller is root,
// `work` runs as that owner, and its programs have no privilege at all.
void work_as_owner_of(const Path& state, const Path& place,
                      const std::function<void(const Path&)>& work);

}  // namespace understudy::cli
