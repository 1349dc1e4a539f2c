// Which machines could have spoiled a replica's memory.
//
// A checkpoint is agreed once a sweep has found the same memory on a second machine. Until then, a
// replica that copies it shares whatever went wrong on its source, and the two have one vote.
#pragma once

#include <bit>

#include "base/position.h"

namespace understudy::replica {

// A set of replicas, one bit for each.
using Slots = uint8_t;

inline constexpr Slots kEverySlot = (1 << kReplicas) - 1;

constexpr Slots only(Slot slot) {
  return 1 << slot;
}

constexpr Slot third_of(Slot one, Slot other) {
  return kReplicas - one - other;
}

// The replica that first cut a memory image, and where.
struct MemoryOrigin {
  Slot slot = 0;
  Position at;

  bool operator==(const MemoryOrigin&) const = default;
};

// Of a checkpoint.
struct Provenance {
  Slots hands = 0;  // The machines that its memory has run on since it was last agreed.
  MemoryOrigin origin;

  static Provenance begun(Slot slot, Position at) { return {only(slot), {slot, at}}; }
  bool is_agreed() const { return hands == 0; }
  bool operator==(const Provenance&) const = default;
};

// What the word of a running copy of the server is worth.
struct Specimen {
  Slot slot = 0;
  Provenance provenance;   // Of its checkpoint.
  Index replayed_for = 0;  // The entry of the doubt that it was in when it last began to replay.

  Slots hands() const { return provenance.hands | only(slot); }
  bool is_copy() const { return hands() != only(slot); }
  bool operator==(const Specimen&) const = default;
};

// Whether no one machine could have spoiled both.
inline bool are_independent(const Specimen& one, const Specimen& other) {
  return (one.hands() & other.hands()) == 0;
}

// Two lives of the server that are not the leader's have differed from it, and from each other.
// This says whether only their own machines can be to blame, or else the server itself.
inline bool acquit(const Specimen& leader, const Specimen& one, const Specimen& other) {
  if ((leader.hands() & (only(one.slot) | only(other.slot))) != 0) return false;
  if (!one.is_copy() && !other.is_copy()) return true;
  return one.provenance.origin == other.provenance.origin && std::popcount(one.hands()) == 2 &&
         std::popcount(other.hands()) == 2;
}

}  // namespace understudy::replica
