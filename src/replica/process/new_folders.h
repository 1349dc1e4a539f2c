// Looks at what this host has in the folders that are new in `data`.
#pragma once

#include "replica/group/new_folders.h"

namespace understudy::replica {

// `served` are those of the server's last start. It looks at the host only if `data` has others.
NewFolders find_new_folders(const std::vector<std::string>& served,
                            const std::vector<std::string>& data);

}  // namespace understudy::replica
