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

// It is part of the seal of all but directories, so a new one makes every open file stale for NFS
// clients, and keeps their mounts. Zero until a restore or a `trust`.
uint64_t file_handle_generation(FileSystem& files);
int record_file_handle_generation(FileSystem& files, uint64_t generation);

// From that one on, a handle in a snapshot is sealed with the snapshot's time too, since a restore
// takes the numbers back. Earlier ones may have handles from release 0.5.0, which lack it.
std::optional<SnapshotNumber> first_dated_snapshot(FileSystem& files);
int record_first_dated_snapshot(FileSystem& files, SnapshotNumber number);

}  // namespace understudy::volume
