// Folders that are closed because they move to another group. The record is in the volume, so a
// folder stays closed through restarts and upgrades, and in images. See shares/README.md.
#pragma once

#include <linux/ioctl.h>

#include <map>

#include "volume/file_system.h"

namespace understudy::volume {

enum class Closure : uint8_t {
  kOpen,
  kClosed,  // Whatever lies in it gives EBUSY, and may yet be opened again.
  kLeft,    // Another group has it. It gives ESTALE, and so does what is open in it, for good.
};

using ClosedFolders = std::map<Inode, Closure>;

// The only one who may enter, and use the two calls below: root, in a job's thread of this name.
inline constexpr const char* kMoverName = "folder-mover";
// Of ioctl(2), on the folder. The first returns a Closure, and the second takes one.
inline constexpr uint32_t kGetClosure = _IO(0xb7, 0xe0);
inline constexpr uint32_t kSetClosure = _IO(0xb7, 0xe1);

ClosedFolders recorded_closed_folders(FileSystem& files);
// Returns zero, or a negative errno.
int record_closed_folders(FileSystem& files, const ClosedFolders& folders);

// Whether closing that folder bars the way to the inode. A handle does not say where its file lies,
// so this goes by the folder for whose quota the inode counts.
inline bool is_closed_with(FileSystem& files, Inode inode, Inode folder) {
  return files.quotas().is_within(files.quota_folder_of(inode), folder);
}

}  // namespace understudy::volume
