// Samba follows a symbolic link only within its own group's share, so a move can break one.
#pragma once

#include "base/files.h"
#include "volume/fetched_files.h"

namespace understudy::shares {

// Whether a link at `place` that reads `text` leads elsewhere once `folder` has moved from the
// share at `old_top` to that at `new_top`. `place` starts at the top. Returns the path, from the
// top, to which it now leads.
std::optional<Path> broken_by_move(const Path& place, const Path& text, const std::string& folder,
                                   const Path& old_top, const Path& new_top);

// The first such link in the whole share that still works, as "PLACE -> TEXT".
std::optional<std::string> find_crossing_link(volume::FetchedFiles& source, volume::Inode folder,
                                              const Path& old_top, const Path& new_top);

}  // namespace understudy::shares
