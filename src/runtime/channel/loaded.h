// News of what is in the page cache. A runtime tells its replica, and the primary logs its own: so
// every copy of the server goes on from a cold read at the same point. See runtime/fs/parking.h.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "volume/portion.h"

namespace understudy::runtime {

// For some lots of the WarmSet: what was cached before this reading of its clock is taken to be
// gone.
using Eras = std::map<uint8_t, uint64_t>;

inline void raise_eras(Eras& eras, const Eras& others) {
  for (const auto& [lot, era] : others) eras[lot] = std::max(eras[lot], era);
}

struct Loaded {
  std::vector<volume::Portion> portions;
  Eras eras;  // Some replica has missed blocks that were cached before these.
};

}  // namespace understudy::runtime
