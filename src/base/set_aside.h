// A snapshot of a disk has no mounts, so it would show a covered folder's stale files as current.
// They are therefore kept in a subfolder, whose name says what they are.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string_view>

#include "base/files.h"

namespace understudy {

inline constexpr const char* kAsideFolder = "understudy-before-init";
inline constexpr const char* kAsideFiles = "understudy-before-init/files";
// With root as its owner, this tells it from anybody's folder of that name.
inline constexpr mode_t kAsideMode = S_ISVTX | S_IRWXU;

constexpr bool is_aside_folder(std::string_view name, const struct stat& status) {
  return name == kAsideFolder && (status.st_mode & ~S_ISGID) == (S_IFDIR | kAsideMode) &&
         status.st_uid == 0;
}

inline bool has_files_aside(const Path& folder, int relative_to = AT_FDCWD) {
  struct stat status {};
  return fstatat(relative_to, (folder / kAsideFolder).c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         is_aside_folder(kAsideFolder, status);
}

// Where a folder's child is to be found, whether or not it has been set aside.
inline Path child_despite_aside(const Path& folder, const Path& name, int relative_to = AT_FDCWD) {
  struct stat status {};
  const bool is_aside =
      has_files_aside(folder, relative_to) &&
      fstatat(relative_to, (folder / name).c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0;
  return is_aside ? folder / kAsideFiles / name : folder / name;
}

}  // namespace understudy
