// Comparing paths by their names alone.
#pragma once

#include <set>
#include <string>
#include <vector>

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

// Tidy and in order, without those that lie within another.
inline std::vector<Path> outermost(const std::vector<std::string>& paths) {
  std::set<Path> sorted;
  for (const std::string& path : paths) sorted.insert(tidy(path));
  std::vector<Path> kept;
  for (const Path& path : sorted) {
    if (kept.empty() || !is_within(path, kept.back())) kept.push_back(path);
  }
  return kept;
}

}  // namespace understudy
