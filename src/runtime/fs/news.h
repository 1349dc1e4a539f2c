// What the replica must know of the files, to serve those who read them from outside. It depends on
// when checkpoints were cut, so none of it may enter the digest.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace understudy::runtime::fs {

// Whether a checkpoint would have other files now than at the last call.
bool take_change();
// The volume's data folders, unless they are as at the last call, or no server
// has been started.
std::optional<std::vector<std::string>> take_data_folders();

}  // namespace understudy::runtime::fs
