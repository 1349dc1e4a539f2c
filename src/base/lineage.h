// Which of a group's histories a node belongs to.
//
// Each use of `trust` begins a history, which gives up whatever only the one before it knows of. So
// a node may always follow a history that descends from its own. Two uses on separate disks begin
// histories of which neither descends from the other. Nothing says which of those is wanted, so
// each is foreign to the other, and their nodes have nothing to do with each other.
#pragma once

#include <vector>

#include "base/position.h"

namespace understudy {

// This is a stored format.
struct Lineage {
  struct History {
    Epoch age = 0;
    uint64_t id = 0;  // Random, or zero if it is not known. It then stands for any.

    bool operator==(const History&) const = default;
  };

  Epoch age() const { return histories.empty() ? 0 : histories.back().age; }
  // What is known of a node that is in this epoch. Before 0.7.0 nodes neither name their lineage
  // nor keep it, and a crash or damage can lose it too. Then only the age is known.
  Lineage at(Epoch epoch) const;
  // Also if they are the same.
  bool descends_from(const Lineage& other) const;
  bool is_foreign_to(const Lineage& other) const {
    return !descends_from(other) && !other.descends_from(*this);
  }

  // Takes over the other's if that descends from this one, and says more.
  void follow(const Lineage& other);
  // Does nothing if this one is in a later age already.
  void begin(History next);

  bool operator==(const Lineage&) const = default;

  // The present one is last. The group's first, from which all descend, is left out.
  std::vector<History> histories;
};

}  // namespace understudy
