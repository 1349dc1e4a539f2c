// What replicas say to each other, beside the log's own messages.
#pragma once

#include <variant>
#include <vector>

#include "log/protocol/message.h"
#include "replica/group/condition.h"
#include "replica/group/gateway_roster.h"
#include "replica/group/group_clock.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

// From a backup to the primary of its epoch: its digests after entries `first` and onwards. It
// leaves together with the log's news of the write that stored them.
struct Digests {
  Epoch epoch = 0;
  log::Incarnation from = 0;
  Index first = 0;
  std::vector<uint64_t> digests;
  Duration lag{};
  Since<7, std::optional<Specimen>> specimen;  // Its Condition could be about another life.
};

// From a leader to the backup whose memory image it is to borrow: what both will do after an entry.
// It goes on the data link, ahead of every later one.
struct Appointment {
  enum class Task : uint8_t { kCut, kSweep };

  Index entry = 0;
  Task task = Task::kCut;
  Since<6, uint64_t> log_room;  // As in runtime::BeginSweep.
};

using PeerMessage = std::variant<log::Message, Condition, Digests, Appointment>;

// What a voter tells the replica that it elects.
struct VoteNote {
  std::vector<Claim> claims;  // Output up to each of these may have left.
  Leases leases;
};

// What a replica keeps in its log's Note for its votes after a restart. This is a stored format.
struct StoredNote {
  GroupId group = 0;
  std::vector<Claim> claims;
  Roster roster;
  log::Memo memo;
  Comparisons compared;  // For a replica that goes back to 0.6.0, or comes from it.
  Lineage lineage;
  StoredDoubts doubts;
  std::optional<SeatingNote> seating;
  Epoch keeps_connections_into = 0;  // The age that `trust --keep-connections` began.

  void fields(Writer& archive) const {
    archive(group, claims, roster, memo, compared, lineage, doubts, seating);
    if (seating) archive(seating->tenancy, seating->left);
    archive(keeps_connections_into);
  }
  void fields(Reader& archive) {
    archive(group, claims, roster, memo);
    if (!archive.empty()) archive(compared);
    if (!archive.empty()) archive(lineage);
    if (!archive.empty()) archive(doubts);
    if (!archive.empty()) archive(seating);
    if (seating && !archive.empty()) archive(seating->tenancy, seating->left);
    if (!archive.empty()) archive(keeps_connections_into);
  }
};

// The replica's own state at a checkpoint. This is a stored format.
struct CheckpointNote {
  GroupId group = 0;
  log::Base base;
  Times times;
  runtime::CpuProfile cpu;  // From the last Start; empty before the first.
  uint64_t starts = 0;
  std::vector<Position> epochs;  // See log::Node::epochs_through(). Since state format 3.
  // The rest is there since state format 4.
  runtime::ProgramId program;  // The checkpoint holds it, and it runs the entries that follow.
  bool moves = false;          // Since the last Start, a restart has asked for another runtime.
  Index retired_at = 0;        // The first Retire since then.
  // The rest is there since 0.6.0.
  std::optional<MemoryOrigin> origin;  // None if it passed before its commit.
  Duration hold{};                     // The last entry's Late::seen.
  Duration stop_timeout{};             // The last Stop's.
  // The rest is there since 0.7.0.
  Slots hands = 0;  // See Provenance. With no origin, any mark a note of 0.5.0, which told nothing.
  // The rest is there since 0.8.0.
  Haste haste;

  void set_provenance(const Provenance& provenance) {
    origin = provenance.is_agreed() ? std::nullopt : std::optional(provenance.origin);
    hands = provenance.hands;
  }
  // As of its commit. `holder` is the replica that has it, or that it was copied from.
  Provenance provenance(Slot holder) const {
    if (origin) return {static_cast<Slots>(hands | only(origin->slot) | only(holder)), *origin};
    return hands == 0 ? Provenance() : Provenance::begun(holder, base.position);
  }

  void fields(Writer& archive) const {
    archive(group, base, times, cpu, starts, epochs, program, moves, retired_at, origin, hold,
            stop_timeout, hands, haste);
  }
  void fields(Reader& archive) {
    archive(group, base, times, cpu, starts);
    if (!archive.empty()) archive(epochs);
    if (!archive.empty()) archive(program, moves, retired_at);
    hands = archive.empty() ? kEverySlot : 0;
    if (!archive.empty()) archive(origin, hold, stop_timeout);
    if (!archive.empty()) archive(hands);
    if (!archive.empty()) archive(haste);
  }
};

// Notes pass between releases whole, as bytes. A later one may add members at the end, whose
// absence must be safe, and this one skips them.
template <class Note>
Note decode_note(ByteView bytes) {
  return Reader(bytes).read<Note>();
}

inline constexpr Index kFoundingEntry = 1;

// Of a group's first checkpoint, which holds only files.
inline CheckpointNote founding_note(GroupId group, runtime::ProgramId program = {}) {
  return {.group = group,
          .base = {.position = {0, kFoundingEntry}, .chain = group},
          .program = std::move(program)};
}

}  // namespace understudy::replica
