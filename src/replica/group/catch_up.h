// What a replica says of its checkpoints and its log, by which its peers trim, cut and copy.
#pragma once

#include <optional>

#include "log/protocol/message.h"
#include "replica/group/doubts.h"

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

struct MemoryNews {
  Doubts doubts;
  Specimen specimen;
  DigestAt
      contradicted;  // Its own, where a copy that was nobody's copy last differed from the log.

  bool operator==(const MemoryNews&) const = default;
};

// Peers hear of a change at once: see Health.
struct CheckpointNews {
  std::optional<Index> latest;
  std::optional<Index> cutting;  // The next, with a memory image of its own, until its commit.
  std::optional<CheckpointWish> wish;
  std::optional<SweepNews> sweep;  // Of a server that has run on from `latest`.
  // These two say what they can of `memory` to releases before 0.7.0, which send only them.
  Comparisons compared;
  Since<6, std::optional<MemoryOrigin>> unchecked;  // If it is a copy.
  Since<7, std::optional<MemoryNews>> memory;

  void tell(const MemoryNews& news) {
    compared = as_comparisons(news.doubts);
    const auto& [slot, provenance, replayed_for] = news.specimen;
    if (news.specimen.is_copy() && provenance.origin.slot != slot)
      unchecked.value = provenance.origin;
    memory.value = news;
  }
  // `slot` is the sender's.
  Doubts doubts(Slot slot) const {
    return memory.value ? memory.value->doubts : as_doubts(compared, slot);
  }
  Specimen specimen(Slot slot) const {
    if (memory.value) return memory.value->specimen;
    const MemoryOrigin origin = unchecked.value.value_or(MemoryOrigin{slot});
    return {slot, Provenance::begun(origin.slot, origin.at)};
  }
  // Whether `latest` is known to be.
  bool is_agreed() const {
    return latest && memory.value && memory.value->specimen.provenance.is_agreed();
  }

  bool operator==(const CheckpointNews&) const = default;
};

struct CatchUp {
  Index kept = 0;  // Its checkpoint and its disk's log hold all that is committed up to here.
  LogPlace run;
};

}  // namespace understudy::replica
