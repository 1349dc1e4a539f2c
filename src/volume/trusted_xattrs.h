// Linux hides `trusted.*` attributes from a process without CAP_SYS_ADMIN, with no sign that there
// are any. A replica must not have that capability, so another process reads them for its import.
#pragma once

#include "volume/host_tree.h"

namespace understudy::volume {

using TrustedXattrs = std::map<HostIdentity, FileSystem::Xattrs>;

bool can_read_trusted_xattrs();
// The same for two processes if they see the same folders of the same machine.
uint64_t identify_folders(const std::vector<std::string>& folders);
// Of `top` and all below it.
TrustedXattrs read_trusted_xattrs(const Path& top);

}  // namespace understudy::volume
