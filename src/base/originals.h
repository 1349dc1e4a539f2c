// A group's view may cover a data folder on its replicas' hosts. The host's own folder, the
// original, is then mounted elsewhere. Replicas read that of their own folders, and so never depend
// on a view.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <optional>

#include "base/mount_table.h"

namespace understudy {

inline constexpr const char* kOriginalsFolder = "/run/understudy/originals";
inline constexpr const char* kViewType = "fuse.understudy";
inline constexpr const char* kGuardType = "fuse.understudy-guard";
inline constexpr const char* kPlainGuardType = "proc";  // On a host without FUSE.

// A folder that a cover has made on the way to its own is root's alone, since the one that it
// stands for may have been all that protected the data. The sticky bit marks it as no real one.
inline constexpr mode_t kPlaceholderMode = S_IFDIR | S_ISVTX | S_IRWXU;

constexpr bool is_placeholder(mode_t mode, uid_t owner) {
  return mode == kPlaceholderMode && owner == 0;
}

// A guard, however many copies of it the kernel has made.
struct Cover {
  std::string replica;
  Path folder;         // As in `data`.
  Path point;          // Where it is mounted.
  uint64_t guard = 0;  // The ids of its mounts there.
  uint64_t view = 0;
  bool has_view = false;
  // Or else it is not where it was put: a copy that has outlived the cover, for example.
  bool has_original = true;
  bool is_plain = false;  // Nothing can be mounted on such a guard.
};

// Whether it is a guard, or the view on one.
bool is_of_a_cover(const Mount& mount);
// Those of this mount namespace. One that a disk has since been mounted over covers nothing.
std::vector<Cover> list_covers();
// Originals that are mounted, and whose folders have no guard.
std::vector<Path> list_stray_originals();

// These take a path that is free of symbolic links. Through bind mounts, a cover may have other
// names than its own.
Path place_for_original(const Path& folder);
std::optional<Path> original_of(const Path& folder);

struct Uncovered {
  Path name;      // Free of symbolic links.
  Path location;  // Where to find what has that name, if there were no covers.
};

// Whether it lies below the top of a covered folder, or has been set aside.
bool is_part_of_an_original(const Uncovered& place);

// Follows a path as if there were no covers. What is missing is taken as it is written.
// `on_link` is given the location of each symbolic link, and may throw.
Uncovered beneath_covers(
    const Path& path, const std::function<void(const Path&)>& on_link = [](const Path&) {});

// Its `name`.
Path place_of(const Path& folder);

}  // namespace understudy
