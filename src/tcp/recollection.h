// Remembers, in fixed memory, that a pair of numbers was seen. Newer pairs push out older ones at
// random, and one pair is mistaken for another about as rarely as two marks are equal.
#pragma once

#include <vector>

#include "tcp/keyed_hash.h"

namespace understudy::tcp {

template <class Mark = uint32_t>
class Recollection {
 public:
  Recollection(uint64_t seed, size_t slots) : seed_(seed), slots_(slots) {}

  void add(uint64_t first, uint64_t second) {
    marks_.resize(slots_);
    const uint64_t hash = keyed_hash(seed_, slots_, first, second);
    marks_[hash % slots_] = mark_of(hash);
  }

  bool contains(uint64_t first, uint64_t second) const {
    if (marks_.empty()) return false;
    const uint64_t hash = keyed_hash(seed_, slots_, first, second);
    return marks_[hash % slots_] == mark_of(hash);
  }

 private:
  static Mark mark_of(uint64_t hash) { return static_cast<Mark>(hash >> 32 | 1); }

  uint64_t seed_;
  size_t slots_;
  std::vector<Mark> marks_;  // Allocated on first use.
};

}  // namespace understudy::tcp
