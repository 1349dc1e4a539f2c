// The server's scratch folders lie over the host's. A directory that stands for one of the host's
// has a record of that, which is in the volume so that it outlasts upgrades and is in images.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>

#include "volume/file_system.h"

namespace understudy::volume {

inline constexpr std::array kScratchFolders{"/tmp", "/var/tmp", "/run", "/dev/shm"};

// The extended attribute that holds the record. Neither the server nor a tree gets it.
inline constexpr const char* kMirrorAttribute = "understudy.mirror";

struct Ownership {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Bytes access_acl;

  bool operator==(const Ownership&) const = default;
};

struct Mirror {
  std::string path;                           // On the host.
  Ownership ownership;                        // The host's, when it was last seen.
  std::set<std::string, std::less<>> hidden;  // The host's names that the server has removed.
};

std::optional<Mirror> recorded_mirror(FileSystem& files, Inode directory);
// Returns zero, or a negative errno.
int record_mirror(FileSystem& files, Inode directory, const Mirror& mirror);

// What a copy needs of the scratch folders: the server's files and links, and the directories that
// it has made or changed. Removing one of the host's names counts as a change only if asked.
std::vector<std::string> own_scratch_paths(FileSystem& files, bool with_removals);

}  // namespace understudy::volume
