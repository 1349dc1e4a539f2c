// Closes a folder, once the server has let go of it. See volume/closed_folders.h.
#pragma once

#include "base/files.h"
#include "volume/closed_folders.h"

namespace understudy::shares {

Fd open_folder(const Path& folder);
// Nothing if the runtime closes no folders.
std::optional<volume::Closure> closure_of(const Path& folder);

// These three return how many saves they have cut short. If they throw, the folder may be closed.
uint64_t set_closure(const Fd& folder, volume::Closure closure);
// When it returns, each session that used the folder has ended as at a disconnection.
uint64_t close_to_samba(const Path& path);
// It refuses while a client holds a lock there.
uint64_t close_to_ganesha(const Path& path);

// Refuses likewise, and closes nothing. False if the runtime cannot see locks.
bool await_locks(const Path& path);

}  // namespace understudy::shares
