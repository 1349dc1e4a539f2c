// What the volume knows about a file.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/file_time.h"

namespace understudy::volume {

using Inode = uint64_t;  // Never reused, and below 2^47.

inline constexpr Inode kRootInode = 1;
// An inode as a snapshot has it, which is *of the past*, has the snapshot's tag added to its
// number. With kListTag, a directory's number names the folder of the snapshots that show it.
inline constexpr int kTagShift = 48;
inline constexpr Inode kListTag = Inode{INT16_MAX} << kTagShift;
inline constexpr std::string_view kSnapshotsName = ".snapshots";

constexpr Inode tag_of(Inode inode) {
  return inode & kListTag;
}

constexpr Inode untagged(Inode inode) {
  return inode & ~kListTag;
}

// The server's scratch folders lie below it, where they cannot be confused with a data folder that
// lies inside one.
inline constexpr std::string_view kScratchRoot = "/.scratch";
inline constexpr std::string_view kLogsRoot = "/.scratch/logs";  // Its files are empty.
// The old versions of files whose saves were refused. Commands see it inside `.snapshots`.
inline constexpr std::string_view kRescuedRoot = "/.scratch/rescued";
inline constexpr uint64_t kBlockSize = 4096;
inline constexpr uint64_t kLargestFile = uint64_t{1} << 52;
inline constexpr size_t kLongestName = 255;

struct Attributes {
  uint32_t mode = 0;  // Type and permissions, as in stat(2).
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t links = 0;
  uint64_t size = 0;
  uint64_t blocks = 0;  // Of kBlockSize; holes do not count.
  uint64_t device = 0;
  FileTime accessed;  // Reading does not move it, as with `noatime`.
  FileTime modified;
  FileTime changed;
  FileTime born;
  Inode parent = 0;  // Directories only.

  bool operator==(const Attributes&) const = default;
};

}  // namespace understudy::volume
