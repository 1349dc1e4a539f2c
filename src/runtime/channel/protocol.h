// What a replica and its runtime process say to each other, in order, through shared memory.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/position.h"
#include "base/time.h"
#include "runtime/channel/job_protocol.h"
#include "runtime/channel/kill.h"
#include "runtime/channel/loaded.h"
#include "runtime/channel/server_report.h"
#include "runtime/channel/volume_use.h"
#include "tcp/batches.h"

namespace understudy::runtime {

// The next committed entry: an encoded Entry, or nothing.
struct Run {
  Index index = 0;
  SharedBytes payload;
  std::vector<Kill> kills;  // In force during it. From version 8 on, also some that lie ahead.
};

// Cuts a checkpoint after the preceding Run, and writes it in the background. The server cannot
// tell. One checkpoint is in progress at a time, until CheckpointCommitted.
struct CutCheckpoint {
  Bytes note;                   // The replica's own state at that entry, kept in the manifest.
  bool rewrite_memory = false;  // Even the blocks that the last checkpoint has already.
  // The memory image will be a peer's. Once it is written, another cut may follow with no commit.
  bool files_only = false;
};

// Makes the written checkpoint the one to restart from.
struct CommitCheckpoint {
  std::optional<Index> keep;  // An older one that is being copied, and is to stay readable.
  std::vector<Index> read;    // Older ones whose files alone are to.
  Bytes image;                // After a cut of the files only: what volume::Sink has fetched.
  Since<6, std::vector<Index>> keep_too;  // For those who began to copy later.

  std::vector<Index> copied() const {
    std::vector<Index> all = keep_too.value;
    if (keep) all.push_back(*keep);
    return all;
  }
};

// Hashes all that a memory image would hold, in the course of the Runs that follow. The server
// cannot tell. It ends with Swept, or without a word at the next sweep or cut of memory.
struct BeginSweep {
  // Unless it is zero, the sweep speeds up as entries take that many bytes.
  Since<6, uint64_t> log_room;
};

using Command = std::variant<Run, CutCheckpoint, CommitCheckpoint, GiveUp, Mend, BeginSweep>;

// Something for the primary to fetch from its host: see host_fetch.h.
struct HostRequest {
  uint64_t id = 0;
  Bytes request;
};

// A server whose processes have had their stop signal, and have not all ended.
struct Stopping {
  bool first_has_ended = false;
  std::string remaining;    // For the operator.
  Duration signalled_at{};  // The latest time, on the monotonic clock.
};

// One for each Run, once the server has done all that it will before the next entry. Identical on
// every replica, and `digest` covers the rest, but for its wordings.
struct Ran {
  DigestAt digest;
  bool runnable = false;  // The server has more to do and wants another round.
  uint64_t last_turn = 0;
  std::optional<Duration> next_timer;  // The monotonic time at which it next wants an entry.
  bool server_alive = false;           // False before the first Start, and after an exit.
  std::optional<int32_t> exit_status;  // Set in the entry where it ended; as from wait(2).
  std::optional<Stopping> stopping;
  std::vector<FromJob> job_replies;
  VolumeUse volume;
  ServerReport report;
  std::vector<HostRequest> requests;    // New ones.
  std::vector<volume::Portion> wanted;  // What threads have begun to wait for a Loaded to name.
  std::vector<std::string> notices;     // For the operator, each once: an unsupported call, say.
  // These four alone are neither identical nor covered. The folders are there if they changed.
  std::vector<uint32_t> turn_times;  // As in tcp::TurnTimes.
  bool files_changed = false;
  std::vector<volume::Inode> changed_inodes;  // If it names none, any may have.
  std::optional<std::vector<std::string>> data_folders;
  tcp::Actions actions;
};

// The first message: the state restored from the last checkpoint.
struct Restored {
  // `requests` and `wanted` list the open ones; `actions.encoded` is tcp::Streams' description.
  Ran state;
};

struct CheckpointWritten {
  Index index = 0;
  uint64_t bytes = 0;
  Duration pause{};            // How long the cut held the server up.
  uint64_t files_hash = 0;     // After a cut of the files only.
  Since<8, bool> is_given_up;  // As the replica asked. It cannot be committed.
};

// Until the next CommitCheckpoint, the state folder can be read as this checkpoint.
struct CheckpointCommitted {
  Index index = 0;
  uint64_t bytes = 0;  // Besides those of CheckpointWritten.
};

// Identical on all sound copies that began after the same entry.
struct Swept {
  Index began_after = 0;
  Index ended_after = 0;
  uint64_t hash = 0;

  bool operator==(const Swept&) const = default;
};

// The last message: this copy cannot go on.
struct Failed {
  enum class Cause : uint8_t {
    kKilled,   // The server's process was killed from outside. Starting again will do.
    kDamaged,  // Stored state fails its checksum, and must be rebuilt from a peer.
    kDisk,     // The disk is full or failing.
    kUnfit,    // This machine or version cannot run what the log asks for.
    kOverrun,  // The server ran past an Abandon before hearing of it. Starting again will do.
    kCrashed,  // The host refused memory, or the runtime has a fault.
    kCrowded,  // The host has no task or file left. The server is held to its share of those.
    kLost,     // It needs a lost block, at a point where the log cannot say so any more.
  };
  Cause cause = Cause::kKilled;
  std::string message;
  uint64_t moment = 0;             // As in a Point.
  int32_t process = kWholeServer;  // The likeliest culprit.
  Since<6, uint64_t> object;       // The one whose destructor ran.

  // Whether the server may be to blame.
  bool is_death() const { return cause == Cause::kKilled || cause == Cause::kCrashed; }
};

// A Loaded or an Unsound may come at any time after Restored.
using Outcome = std::variant<Restored, Ran, CheckpointWritten, CheckpointCommitted, Failed, Loaded,
                             Unsound, Swept>;

}  // namespace understudy::runtime
