// News of what is in the page cache. A runtime tells its replica, and the primary logs its own: so
// every copy of the server goes on from a cold read at the same point. See runtime/fs/parking.h.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "volume/block.h"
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
  // Only in the log: blocks that no replica has, and such blocks that have turned up again.
  std::vector<volume::BlockName> lost;
  std::vector<volume::BlockName> found;
  bool were_cached = false;  // Only from a runtime: the portions show nothing about its disk.
};

// Blocks that fail their hashes here. See replica/server/losses.h.
struct Unsound {
  enum class Finder : uint8_t {
    kLoader,
    kServer,  // All of it waits, until the runtime is stopped or gets GiveUp.
    kLog,     // These are all that count as lost at present.
  };
  Finder finder = Finder::kLoader;
  std::vector<volume::BlockName> blocks;
  std::vector<volume::Portion> portions;  // Otherwise loaded.
};

// The block that the server waits for is not lost, so this copy is to fail as damaged.
struct GiveUp {};

// These blocks are bad on this disk, and no peer has lent them. Those that the runtime still has in
// memory are written again. The server cannot tell.
struct Mend {
  std::vector<volume::BlockName> blocks;
};

}  // namespace understudy::runtime
