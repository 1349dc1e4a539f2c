// What the replicas have held, in memory and on disk, as seen from outside them. Entries and
// digests each form a tree, since leaders may replace entries and copies of the server may differ.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "log/entry.h"
#include "tests/simulation/world/world.h"

namespace understudy::simulation {

// Each seat has a first machine, and may have a spare. The auditors' slots number those machines.
inline constexpr Slot kMostReplicaMachines = 2 * kReplicas;

// Of the first checkpoint, which nothing precedes.
inline constexpr Position kFounding{0, 1};

// Raft's rule for a commit, applied to disks and to memories. Only what a replica holds while it is
// in the entry's own epoch counts, and the entry then carries all before it.
class EntryLedger {
 public:
  // `on_commit` is given each payload once, after those before it.
  explicit EntryLedger(std::function<void(Position, ByteView)> on_commit);

  void add(Position previous, const log::Entry& entry, Duration now, Duration last_crash);
  void is_in_memory(Slot slot, Position last);
  void is_on_disk(Slot slot, Position position);

  bool knows(Position position) const { return entries_.contains(position); }
  bool is_next(Position previous, Position position, ByteView payload) const;
  bool two_have_held(Position position) const;
  bool is_committed(Position position) const;
  // Whether one log can hold both.
  bool agree(Position one, Position other) const;
  Duration made_at(Position position) const { return entries_.at(position).made_at; }

 private:
  struct Entry {
    Position previous;
    Position before_its_epoch;
    SharedBytes payload;
    Duration made_at{};
    uint8_t memories = 0;
    uint8_t disks = 0;
    bool held_by_two = false;
    bool committed = false;
  };

  void commit(Position position);

  std::function<void(Position, ByteView)> on_commit_;
  std::map<Position, Entry> entries_;
};

// Digests run on, so whatever vouches for one vouches for those that led to it.
class DigestLedger {
 public:
  void add(uint64_t previous, DigestAt digest);
  void is_on_disk(Slot slot, DigestAt digest) { mark(digest, 1 << slot); }
  void is_in_a_committed_entry(DigestAt digest);

  bool is_logged(DigestAt digest) const;
  bool is_on_two_disks(DigestAt digest) const;

 private:
  static constexpr uint8_t kLogged = 1 << kMostReplicaMachines;

  struct Digest {
    uint64_t previous = 0;
    uint8_t marks = 0;
  };

  void mark(DigestAt digest, uint8_t mark);
  uint8_t marks_of(DigestAt digest) const;

  std::map<std::pair<Index, uint64_t>, Digest> digests_;
  std::set<std::pair<Index, uint64_t>> logged_ahead_;  // A Switch holds its own.
};

}  // namespace understudy::simulation
