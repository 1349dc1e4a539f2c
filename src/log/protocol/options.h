// A Node's settings.
#pragma once

#include <array>
#include <functional>

#include "base/time.h"
#include "log/protocol/message.h"

namespace understudy::log {

struct Options {
  Slot slot = 0;
  Incarnation incarnation = 0;
  size_t gateways = 0;  // How many the cluster has. They are numbered from zero.
  Memo memo;            // As last stored.
  Lineage lineage;      // Likewise.
  // Called as this replica casts a vote. The winner finds the result in Node::vote_note().
  std::function<Bytes()> make_vote_note;
  // Whether what the gateways have added to that would survive a loss of power. A new era may drop
  // every other record of it, so this replica opens none before then.
  std::function<bool()> vote_note_is_stored = [] { return true; };

  Duration beat = 10ms;
  Duration idle_beat = 100ms;
  Duration suspicion = 60ms;  // Of silence. It grows with the round trip, and in an idle group.
  Duration longest_suspicion = 500ms;
  // What may suddenly queue at the leader's network card, ahead of the answer to a probe.
  uint64_t burst_bytes = 128 * kKiB;
  // For how long from their start replicas that restarted together wait for a silent gateway.
  Duration gateway_patience = 5s;

  uint64_t window_bytes = 48 * kMiB;   // Sent to one peer and not yet durable there.
  uint64_t batch_bytes = 1 * kMiB;     // In one message, and at least in one read.
  uint64_t cache_bytes = 64 * kMiB;    // Durable entries kept in memory for a reader that lags.
  uint64_t retain_bytes = 256 * kMiB;  // Kept on disk behind a checkpoint for a peer that lags.
};

// The owner's policy at one tick. It changes when a Node acts, and never what is safe.
struct Hints {
  int reluctance = 0;         // It stands for election after any peer that has less.
  int rivals_reluctance = 0;  // The other backup's, if it is known.
  bool strained = false;   // Its clients are kept waiting, so a laggard's backlog goes more slowly.
  bool idle = false;       // As a leader it beats slowly, and takes longer to be missed.
  bool rests = false;      // See base/rest.h. Its peers must be told as soon as that ends.
  bool full = false;       // As a follower it takes no entries.
  bool keeps_log = false;  // Behind a checkpoint that was installed, since an older one may follow.
  uint8_t shunned = 0;     // A bit for each peer that gets no vote.
  // How long its machine may keep a program waiting. A peer that lives may be silent for as long.
  Duration crowding{};
  // As a leader it has this follower go on from what the other holds, and give up its state.
  std::optional<Slot> skipping;
  // As a leader it keeps so much in memory for a follower. Reading more from the disk would hold up
  // commits, so one that is further behind skips likewise, if the other is among the `sources`.
  uint64_t longest_backlog = 0;
  uint8_t sources = 0;  // A bit for each peer that could give it a checkpoint of the present.
  // Each peer has asked the other for a checkpoint at or after this entry, so it skips that far
  // too.
  std::array<Index, kReplicas> needless{};
  // It keeps so much in memory of what it has yet to deliver, or would with a checkpoint.
  uint64_t own_backlog = 0;
};

}  // namespace understudy::log
