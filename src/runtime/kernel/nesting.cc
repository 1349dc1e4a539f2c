#include "runtime/kernel/nesting.h"

#include <algorithm>

namespace understudy::runtime {
namespace {

constexpr uint32_t kCountless = 1000;

}  // namespace

bool Nesting::may_watch(const Epoll& outer, const Epoll& inner) {
  const Paths above = paths_from_set(outer);
  size_t height = above.size();
  while (above[height - 1] == 0) --height;
  return !paths_.contains(&inner) && height + depth_of(inner) <= kDeepest;
}

bool Nesting::has_too_many_paths(const File& file) {
  constexpr Paths kMost{kCountless, kCountless, 500, 100, 50, 10};
  if (!checked_.insert(&file).second) return false;
  if (const auto* const set = dynamic_cast<const Epoll*>(&file)) {
    return std::ranges::any_of(set->watched_, [this](const auto& entry) {
      return has_too_many_paths(*entry.second->file);
    });
  }
  return !std::ranges::equal(paths_from(file), kMost, std::less_equal());
}

Nesting::Paths Nesting::paths_from(const File& file) {
  Paths paths{file.interests_.empty()};
  for (const Interest& interest : file.interests_) {
    const Paths further = paths_from_set(*interest.epoll);
    for (size_t steps = 1; steps < paths.size(); ++steps) {
      paths[steps] = std::min(paths[steps] + further[steps - 1], kCountless);
    }
  }
  return paths;
}

Nesting::Paths Nesting::paths_from_set(const Epoll& set) {
  if (const auto known = paths_.find(&set); known != paths_.end()) return known->second;
  const Paths paths = paths_from(set);
  return paths_[&set] = paths;
}

size_t Nesting::depth_of(const Epoll& set) {
  if (const auto known = depths_.find(&set); known != depths_.end()) return known->second;
  size_t below = 0;
  for (const auto& [key, interest] : set.watched_) {
    const auto* const inner = dynamic_cast<const Epoll*>(interest->file);
    if (inner != nullptr) below = std::max(below, depth_of(*inner));
  }
  return depths_[&set] = below + 1;
}

}  // namespace understudy::runtime
