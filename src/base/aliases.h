// Through bind mounts, what lies in a folder may have names outside it.
#pragma once

#include "base/files.h"

namespace understudy {

// Whether `file` lies in one of the folders, or in a covered one, or in a view. `name` is the one
// that it was opened by, and has no symbolic links. No file system is asked, so none can hold it
// up.
bool is_in_data_by_any_name(const Fd& file, const Path& name,
                            const std::vector<std::string>& folders);

}  // namespace understudy
