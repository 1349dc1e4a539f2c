// Linux's limits on epoll sets that watch each other. An event follows every path up from its file,
// and a few thousand descriptors would make more of those than it could ever follow.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/kernel/epoll.h"

namespace understudy::runtime {

// Answers one question, and visits each set once for it.
class Nesting {
 public:
  // Whether that would make neither a loop nor too long a chain.
  bool may_watch(const Epoll& outer, const Epoll& inner);
  // From the file or, if it is a set, from any file below it.
  bool has_too_many_paths(const File& file);

 private:
  static constexpr size_t kDeepest = 5;
  // How many lead up to a set that none watches, by their number of steps.
  using Paths = std::array<uint32_t, kDeepest + 1>;

  Paths paths_from(const File& file);
  Paths paths_from_set(const Epoll& set);
  size_t depth_of(const Epoll& set);

  boost::unordered_flat_map<const Epoll*, Paths> paths_;
  boost::unordered_flat_map<const Epoll*, size_t> depths_;
  boost::unordered_flat_set<const File*> checked_;
};

}  // namespace understudy::runtime
