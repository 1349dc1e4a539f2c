// Where an inode's blocks are to be found: in its own object or, for an earlier version, in the
// first of the later ones that has them. What is found there may be a link to the pool.
#pragma once

#include <boost/container/small_vector.hpp>

#include "volume/store.h"

namespace understudy::volume {

class Whereabouts {
 public:
  struct Layer {
    Object object = 0;
    uint64_t end = 0;  // Of the blocks that are looked for in it.
  };

  // Consecutive blocks that are stored in consecutive places.
  struct Run {
    uint64_t first = 0;
    uint64_t count = 0;
    Place stored;
  };

  explicit Whereabouts(Store& store) : store_(store) {}

  void add_beneath(const Layer& layer);
  std::span<const Layer> all() const { return {layers_.data(), layers_.size()}; }

  // Zero if none has the block.
  Object holder_of(uint64_t block) const;
  // Nothing for a hole.
  std::optional<Place> locate(uint64_t block) const;
  // From `far_enough` on, it may stop at a hole.
  std::optional<uint64_t> next_stored(uint64_t from, uint64_t end,
                                      uint64_t far_enough = UINT64_MAX) const;
  uint64_t next_hole(uint64_t from, uint64_t end) const;  // Of a regular file. Or `end`.
  // It leaves out the holes among the blocks [first, end).
  std::vector<Run> runs(uint64_t first, uint64_t end) const;
  void read(uint64_t offset, MutableBytes into) const;

 private:
  Store& store_;
  boost::container::small_vector<Layer, 2> layers_;
};

}  // namespace understudy::volume
