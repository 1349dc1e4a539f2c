// A group's view may cover a data folder on its replicas' hosts. The host's own folder, the
// original, is then mounted elsewhere. Replicas read that, and so never depend on a view.
#pragma once

#include <functional>
#include <optional>

#include "base/files.h"

namespace understudy {

inline constexpr const char* kOriginalsFolder = "/run/understudy/originals";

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
