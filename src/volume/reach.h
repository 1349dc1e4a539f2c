// Which blocks of the tree a Portion stands for.
#pragma once

#include <boost/container/small_vector.hpp>

#include "volume/block.h"
#include "volume/portion.h"

namespace understudy::volume {

// Some blocks of one object, and the index blocks on the way to them.
struct Reach {
  struct Blocks {
    uint64_t first = 0;
    uint64_t end = 0;
  };

  // Calls `visit` with the number of each child that it takes in, of an index block that it does.
  template <class Visit>
  void for_each_branch(const Place& parent, size_t children, Visit visit) const {
    if (parent.height > kTallestObject) {
      const size_t branch = branch_towards(parent, {object});
      const bool goes_on = parent.height > kTallestObject + 1 || !blocks.empty();
      if (goes_on && branch < children) visit(branch);
      return;
    }
    const uint64_t span = child_span(parent);
    size_t branch = 0;
    for (const auto& [first, end] : blocks) {
      branch = std::max<size_t>(branch, (std::max(first, parent.block) - parent.block) / span);
      for (; branch < children && parent.block + branch * span < end; ++branch) visit(branch);
    }
  }

  Object object = 0;
  boost::container::small_vector<Blocks, 1> blocks;  // Ascending.
  uint8_t lowest = 0;                                // The height at which it ends.
};

using Reaches = boost::container::small_vector<Reach, 1>;

Reaches reaches_of(const Portion& portion);
// The smallest portions that take in these blocks. A place does not tell a file from a directory,
// so some may stand for nothing. Content comes first.
std::vector<Portion> portions_with(const Place& first, size_t blocks);

}  // namespace understudy::volume
