// Servers key what they store by their host's name, as Samba does its identity. So the volume
// records the name under which its files were last used.
#pragma once

#include <string>

#include "volume/file_system.h"

namespace understudy::volume {

// Empty if there is none. Releases before 0.6.0 recorded nothing.
std::string recorded_host_name(FileSystem& files);
// Returns zero, or a negative errno.
[[nodiscard]] int record_host_name(FileSystem& files, std::string_view name);

}  // namespace understudy::volume
