// A group's view may cover a data folder on its replicas' hosts. The host's own folder, the
// original, is then mounted elsewhere. Replicas read that of their own folders, and so never depend
// on a view.
#pragma once

#include <functional>
#include <optional>

#include "base/files.h"

namespace understudy {

inline constexpr const char* kOriginalsFolder = "/run/understudy/originals";
inline constexpr const char* kViewType = "fuse.understudy";
inline constexpr const char* kGuardType = "fuse.understudy-guard";

struct Cover {
  std::string replica;
  Path folder;  // As in `data`.
  Path point;   // Where it is mounted.
  bool has_view = false;
  bool is_on_top = true;  // Or else another file system has since been mounted there.
};

// Those of this mount namespace.
std::vector<Cover> list_covers();

// These take a path that is free of symbolic links.
Path place_for_original(const Path& folder);
std::optional<Path> original_of(const Path& folder);

struct Uncovered {
  Path name;      // Free of symbolic links.
  Path location;  // Where to find what has that name, if there were no covers.
};

// Follows a path as if there were no covers. What is missing is taken as it is written.
// `on_link` is given the location of each symbolic link, and may throw.
Uncovered beneath_covers(
    const Path& path, const std::function<void(const Path&)>& on_link = [](const Path&) {});

}  // namespace understudy
