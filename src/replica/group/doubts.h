// Whose memory is in doubt. Every replica stores this, and passes it on ahead of its votes.
//
// Two copies that differ cannot show which is wrong, so both are in doubt until a sweep finds that
// they agree with another machine. A leader that is in doubt answers nobody on its own word.
// models/doubt.pml checks the rules.
#pragma once

#include <array>

#include "base/codec.h"
#include "replica/group/provenance.h"

namespace understudy::replica {

// How releases before 0.7.0 tell and store the last finding about one replica.
struct Comparison {
  Index ended_after = 0;
  bool differed = false;
  Since<6, Epoch> epoch;
  Since<6, Position> agreed;
  Since<6, Index> tied_at;  // Unused.

  bool operator==(const Comparison&) const = default;
};

using Comparisons = std::array<Comparison, kReplicas>;

struct Doubts {
  // Each is the latest of its kind, by the leader's epoch and the entry, and only ever rises.
  struct Record {
    Position raised;
    Position cleared;
    Position agreed;    // A sweep that it passed ended here.
    Position outvoted;  // So did one that only the other two passed.

    bool operator==(const Record&) const = default;
  };

  std::array<Record, kReplicas> of{};
  Position no_two_agreed;  // The last sweep in which three independent copies all differed.

  bool has(Slot slot) const { return of.at(slot).raised > of.at(slot).cleared; }
  Slots all() const;
  // Whether no sweep has agreed since then. The server itself makes its memory differ, so a sweep
  // that differs says nothing about any machine.
  bool server_varies() const;
  // Whether any of those has been put in doubt since then, though it may have been cleared again.
  bool raised_since(Slots slots, Position position) const;
  // Whether that copy of the server began after its replica was last put in doubt, if it is.
  bool has_replayed(const Specimen& specimen) const;

  // A doubt that stands is raised anew only for a later entry, so each costs one round of replays.
  void raise(Slots slots, Position position);
  void clear(Slots slots, Position position);
  void pass(Slot slot, Position position);
  void blame_server(Position position);
  void merge(const Doubts& others);

  bool operator==(const Doubts&) const = default;
};

// What a replica stores of them, and of the provenance of its checkpoint at that position.
struct StoredDoubts {
  Doubts doubts;
  Position checkpoint;
  Provenance provenance;

  bool operator==(const StoredDoubts&) const = default;
};

// For peers of 0.5.0 and 0.6.0, and for the Note that they write and read.
Comparisons as_comparisons(const Doubts& doubts);
Doubts as_doubts(const Comparisons& findings, Slot teller);

}  // namespace understudy::replica
