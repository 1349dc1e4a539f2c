// What btrfs tells every user, but not through stat() or statfs().
#pragma once

#include <optional>
#include <vector>

#include "base/files.h"

namespace understudy {

// The folder in /sys of each device of the btrfs that holds `folder`. None on another file system.
std::vector<Path> btrfs_devices(const Path& folder);

// What the limit on its subvolume still lets `folder` take, if there is one.
std::optional<uint64_t> room_under_btrfs_limit(const Path& folder);

}  // namespace understudy
