// What a replica says of its checkpoints and its log, by which its peers trim, cut and copy.
#pragma once

#include <array>
#include <optional>

#include "log/protocol/message.h"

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

// A leader's last sweep beside one backup.
struct Comparison {
  Index ended_after = 0;
  bool differed = false;

  bool operator==(const Comparison&) const = default;
};

using Comparisons = std::array<Comparison, kReplicas>;

// Peers hear of a change at once: see Health.
struct CheckpointNews {
  std::optional<Index> latest;
  std::optional<Index> cutting;  // The next, with a memory image of its own, until its commit.
  std::optional<CheckpointWish> wish;
  std::optional<SweepNews> sweep;  // Of a server that has run on from `latest`.
  Comparisons compared;

  bool operator==(const CheckpointNews&) const = default;
};

struct CatchUp {
  Index kept = 0;  // Its checkpoint and its disk's log hold all that is committed up to here.
  LogPlace run;
};

}  // namespace understudy::replica
