// What the replica must know of the files, to serve those who read them from outside. It depends on
// when checkpoints were cut, so none of it may enter the digest.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "volume/file_system.h"

namespace understudy::runtime::fs {

// Nothing if a checkpoint would have the same files now as at the last call. Otherwise those that
// may differ, or none if any may.
std::optional<std::vector<volume::Inode>> take_changes();
// The volume's data folders, unless they are as at the last call, or no server
// has been started.
std::optional<std::vector<std::string>> take_data_folders();

}  // namespace understudy::runtime::fs
