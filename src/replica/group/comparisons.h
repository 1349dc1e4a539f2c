// What sweeps have shown of the replicas' memory. Every replica passes on and stores the latest.
//
// Two copies that differ cannot show which is wrong. The one that led then stands, since clients
// were being served from it, unless the third sides with the other.
#pragma once

#include <array>

#include "base/codec.h"
#include "base/position.h"

namespace understudy::replica {

// The last finding about one replica.
struct Comparison {
  Index ended_after = 0;
  bool differed = false;  // It is in doubt.
  Since<6, Epoch> epoch;

  Position position() const { return {epoch.value, ended_after}; }
  bool operator==(const Comparison&) const = default;
};

using Comparisons = std::array<Comparison, kReplicas>;

// The replica that a memory image is from, and the entry at which it left that one.
struct MemoryOrigin {
  Slot slot = 0;
  Position at;

  bool operator==(const MemoryOrigin&) const = default;
};

Comparisons latest_of(Comparisons some, const Comparisons& others);
Comparisons after_sweep(Comparisons all, Slot backup, const Comparison& result);
// The replica's memory has been replaced by that one's.
Comparisons after_copy(Comparisons all, Slot replica, Slot source);

}  // namespace understudy::replica
