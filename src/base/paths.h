// Comparing paths by their names alone.
#pragma once

#include "base/files.h"

namespace understudy {

// A path is within itself.
inline bool is_within(const Path& inner, const Path& outer) {
  const Path relative = inner.lexically_relative(outer);
  return !relative.empty() && *relative.begin() != "..";
}

// Without dots, or a slash at the end.
inline Path tidy(const Path& path) {
  const Path normal = path.lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

}  // namespace understudy
