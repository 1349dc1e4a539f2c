// The secret that seals a volume's file handles. It goes wherever the inode numbers go: through
// upgrades, and into images. See journal/file-handles.md.
#pragma once

#include <array>
#include <optional>

#include "volume/file_system.h"

namespace understudy::volume {

using HandleKey = std::array<uint8_t, 16>;

// There is none until the server has asked for a handle.
std::optional<HandleKey> recorded_handle_key(FileSystem& files);
// Returns zero, or a negative errno.
int record_handle_key(FileSystem& files, const HandleKey& key);

}  // namespace understudy::volume
