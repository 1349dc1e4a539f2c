// What a replica says of its checkpoints and its log, by which its peers trim, cut and copy.
#pragma once

#include <optional>

#include "log/protocol/message.h"
#include "replica/group/comparisons.h"

namespace understudy::replica {

struct CheckpointWish {
  Slot from = 0;
  Index at_least = 0;
  bool is_shortcut = false;  // The replica goes on through the log meanwhile.

  bool operator==(const CheckpointWish&) const = default;
};

struct LogPlace {
  Index index = 0;
  uint64_t bytes = 0;  // As in log::Base.
};

// See runtime::BeginSweep.
struct SweepNews {
  Index began_after = 0;
  std::optional<uint64_t> hash;  // Once it has ended.

  bool operator==(const SweepNews&) const = default;
};

// Peers hear of a change at once: see Health.
struct CheckpointNews {
  std::optional<Index> latest;
  std::optional<Index> cutting;  // The next, with a memory image of its own, until its commit.
  std::optional<CheckpointWish> wish;
  std::optional<SweepNews> sweep;  // Of a server that has run on from `latest`.
  Comparisons compared;
  // Its memory is another replica's, and no sweep has yet shown the third's to be the same.
  Since<6, std::optional<MemoryOrigin>> unchecked;

  bool operator==(const CheckpointNews&) const = default;
};

struct CatchUp {
  Index kept = 0;  // Its checkpoint and its disk's log hold all that is committed up to here.
  LogPlace run;
};

}  // namespace understudy::replica
