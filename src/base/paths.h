// Comparing paths by their names alone.
#pragma once

#include <optional>
#include <string_view>

#include "base/files.h"

namespace understudy {

// A path is within itself.
inline bool is_within(const Path& inner, const Path& outer) {
  const Path relative = inner.lexically_relative(outer);
  return !relative.empty() && *relative.begin() != "..";
}

// What follows `folder` in `path`, which is empty or starts with a slash; nothing if it lies
// outside.
inline std::optional<std::string_view> path_below(std::string_view folder, std::string_view path) {
  if (folder == "/") return path;
  if (!path.starts_with(folder)) return std::nullopt;
  path.remove_prefix(folder.size());
  return path.empty() || path.front() == '/' ? std::optional(path) : std::nullopt;
}

// Without dots, or a slash at the end.
inline Path tidy(const Path& path) {
  const Path normal = path.lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

}  // namespace understudy
