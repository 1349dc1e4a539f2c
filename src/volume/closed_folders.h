// Folders that are closed because they move to another group. The record is in the volume, so a
// folder stays closed through restarts and upgrades, and in images. See shares/README.md.
#pragma once

#include <linux/ioctl.h>

#include <map>

#include "volume/file_system.h"

namespace understudy::volume {

enum class Closure : uint8_t {
  kOpen,
  // These two may yet be opened again. The first is for Samba, which takes an error for the end of
  // a listing, and confirms a deletion that has failed.
  kHolding,   // The server's calls in it wait. Commands get EBUSY.
  kRefusing,  // All get EBUSY. It fails with ENOLCK while a range of one of its files is locked.
  // Another group has it. Whatever is open in it stays so, even once the folder is gone.
  kDeadly,  // A process of the server that uses it loses its connections. All get ESTALE.
  kStale,   // All get ESTALE.
  // As kHolding, but it is open to commands, and to the processes that had anything open in it when
  // it was closed, so that those can end. A runtime before 0.8.0 answers with EINVAL.
  kDraining,
};

constexpr bool has_left(Closure closure) {
  return closure == Closure::kDeadly || closure == Closure::kStale;
}

using ClosedFolders = std::map<Inode, Closure>;

// The only one who may enter, and use the calls below: root, in a job's thread of this name.
inline constexpr const char* kMoverName = "folder-mover";
// Of ioctl(2), on the folder. The first returns a Closure, and the second takes one. Closing
// returns how many saves it has cut short, whose old versions are rescued. The third says how many
// it would.
inline constexpr uint32_t kGetClosure = _IO(0xb7, 0xe0);
inline constexpr uint32_t kSetClosure = _IO(0xb7, 0xe1);
inline constexpr uint32_t kCountSaves = _IO(0xb7, 0xe2);
// These take a process id, and are for the saves that it has open, in any folder. Both return how
// many those are, and the second rescues their old versions. A runtime before 0.8.0 lacks them.
inline constexpr uint32_t kCountSavesOf = _IO(0xb7, 0xe3);
inline constexpr uint32_t kRescueSavesOf = _IO(0xb7, 0xe4);
// It lacks these too. The first takes a process id, and returns 1 if that has had no way into the
// folder since it was closed. The second returns the inode of a file with a locked range, or zero.
inline constexpr uint32_t kIsKeptOut = _IO(0xb7, 0xe5);
inline constexpr uint32_t kFindLock = _IO(0xb7, 0xe6);

ClosedFolders recorded_closed_folders(FileSystem& files);
// Returns zero, or a negative errno.
int record_closed_folders(FileSystem& files, const ClosedFolders& folders);

// Whether closing that folder bars the way to the inode. A handle does not say where its file lies,
// so this goes by the folder for whose quota the inode counts.
inline bool is_closed_with(FileSystem& files, Inode inode, Inode folder) {
  return files.quotas().is_within(files.quota_folder_of(inode), folder);
}

// How many files closing the folder would bar, wherever they lie, without those that have no name.
uint64_t files_closed_with(FileSystem& files, Inode folder);

}  // namespace understudy::volume
