// What replicas say to each other, beside the log's own messages.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "log/protocol/message.h"
#include "replica/group/gateway_roster.h"
#include "replica/group/group_clock.h"
#include "replica/group/host_room.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

// A digest on which output may have left.
struct Claim {
  Epoch epoch = 0;  // Of its entry.
  DigestAt digest;
  // Unless the entry is known to be committed. A lost disk can let an epoch be led twice.
  std::optional<uint64_t> chain;

  // Otherwise the log has lost the entry, and no client saw it.
  bool is_about(const log::Base& entry) const {
    return entry.position == Position{epoch, digest.index} &&
           chain.value_or(entry.chain) == entry.chain;
  }
  bool operator==(const Claim&) const = default;
};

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

// The latest of several deaths of a replica's runtime.
struct Death {
  runtime::Point at;
  int32_t process = runtime::kWholeServer;
  bool restoring = false;
  bool blameless =
      false;  // Nothing shows that the server caused it, so it is no reason for a Kill.
  std::string message;
  Index since = 0;     // Where the log stood at the first.
  Index furthest = 0;  // The last entry in which any of those lives died in the same way.
  int32_t furthest_process = runtime::kWholeServer;  // The one that was blamed there.
  Index surveyed = 0;                                // It knew of every Kill up to here.
  int32_t cuts = 0;            // If it was in a cut: how many in a row have been deadly.
  Duration checkpoint_time{};  // Of the checkpoint that the life began with. Since 1970.

  bool operator==(const Death&) const = default;
};

// The part of a Condition that peers hear of as soon as it changes.
struct Health {
  bool sound = false;  // Its server runs and has not diverged.
  bool draining = false;
  std::optional<Index> checkpoint;
  bool cutting = false;  // Or writing the next.
  std::optional<CheckpointWish> wish;
  std::string handing_over;    // Why, on a primary that is.
  std::optional<Death> stuck;  // See Deaths.
  std::optional<Death> last_death;
  std::optional<Death> cannot_cut;
  bool unfit = false;
  std::optional<Index> last_divergence;

  bool operator==(const Health&) const = default;
};

// The bytes a second that each choked path to a gateway carries.
using Chokes = std::map<Route, uint64_t>;

// See PathReview.
struct Paths {
  Chokes chokes;                   // A leader's own.
  uint64_t log_rate = 0;           // If its entries wait for the paths to both backups too.
  std::optional<Epoch> better_in;  // Its path to such a gateway is much better than that leader's.
  bool poor = false;               // It lately gave up leading for a better one.
};

// Sent to both peers regularly, and first of all on a new control link.
struct Condition {
  Epoch epoch = 0;
  Health health;
  Index committed = 0;
  Index kept = 0;  // Its checkpoint and its disk's log hold all that is committed up to here.
  Index executed = 0;
  LogPlace run;
  Duration lag{};
  Duration disk_wait{};
  std::vector<uint64_t> answerable;  // Open questions of the server's that its host has answered.
  bool stands_back = false;  // It would serve worse than it looks, so it leads only if it must.
  Duration slowness{};  // How long its machine would keep clients waiting, were it the primary.
  uint64_t machine = 0;
  uint32_t gateways_reached = 0;
  Claim released;
  std::vector<Claim> claims;  // For a peer that restarted, and so forgot its own.
  runtime::CpuProfile cpu;
  uint64_t volume_room = UINT64_MAX;
  HostRoom host_room;
  Duration real_time{};
  GroupId group = 0;
  uint32_t working_peers = 0;  // Those that it has links to, and that count.
  bool serving = false;
  Roster roster;
  RosterVersion stored_roster;
  Paths paths;
};

// From a backup to the primary of its epoch: its digests after entries `first` and onwards. It
// leaves together with the log's news of the write that stored them.
struct Digests {
  Epoch epoch = 0;
  log::Incarnation from = 0;
  Index first = 0;
  std::vector<uint64_t> digests;
  Duration lag{};
};

using PeerMessage = std::variant<log::Message, Condition, Digests>;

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
};

// The replica's own state at a checkpoint. This is a stored format.
struct CheckpointNote {
  GroupId group = 0;
  log::Base base;
  Times times;
  runtime::CpuProfile cpu;  // From the last Start; empty before the first.
  uint64_t starts = 0;
  std::vector<Position> epochs;  // See log::Node::epochs_through(). Since state format 3.

  void fields(Writer& archive) const { archive(group, base, times, cpu, starts, epochs); }
  void fields(Reader& archive) {
    archive(group, base, times, cpu, starts);
    if (!archive.empty()) archive(epochs);
  }
};

// Notes pass between releases whole, as bytes. A later one may add members at the end, whose
// absence must be safe, and this one skips them.
template <class Note>
Note decode_note(ByteView bytes) {
  return Reader(bytes).read<Note>();
}

// Of a group's first checkpoint, which holds only files.
inline CheckpointNote founding_note(GroupId group) {
  return {.group = group, .base = {.position = {0, 1}, .chain = group}};
}

}  // namespace understudy::replica
