// What sweeps have shown of the replicas' memory. Every replica passes on and stores the latest.
//
// Two copies that differ cannot show which is wrong. They are in dispute until a third witness
// decides, and meanwhile the one that did not lead is in doubt.
#pragma once

#include <array>
#include <optional>

#include "base/codec.h"
#include "base/position.h"

namespace understudy::replica {

// The last finding about one replica.
struct Comparison {
  Index ended_after = 0;
  bool differed = false;  // It is in doubt.
  Since<6, Epoch> epoch;
  Since<6, Position> agreed;  // The end of the last sweep that it passed.
  Since<6, Index> tied_at;    // Where the server last used memory that was in dispute.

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

struct Dispute {
  Slot judge = 0;  // It led.
  Slot doubted = 0;
};

std::optional<Dispute> dispute_in(const Comparisons& all);
// Whether the two that were cleared, since the third differed from both, have differed too.
bool no_two_agree(const Comparisons& all);
// Zero if there never was a tie.
Index last_tie(const Comparisons& all);
// Whether a second machine has had the same memory since.
bool has_passed(const Comparisons& all, const MemoryOrigin& origin);

Comparisons latest_of(Comparisons some, const Comparisons& others);
Comparisons after_sweep(Comparisons all, Slot backup, const Comparison& result);
Comparisons after_tie(Comparisons all, Slot leader, Index entry);
// The replica's memory has been replaced by one that is not in doubt.
Comparisons after_copy(Comparisons all, Slot replica);
// The replica has begun again from a checkpoint that has passed, so its memory is right.
Comparisons after_replay(Comparisons all, Slot replica);

}  // namespace understudy::replica
