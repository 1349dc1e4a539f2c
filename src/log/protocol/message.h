// What replicas say to each other. Each pair has two links, so that beats and votes never wait
// behind entries. A link delivers in order; when it breaks, any of its messages may be lost.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/lineage.h"
#include "base/time.h"
#include "log/entry.h"

namespace understudy::log {

enum class Channel : uint8_t { kControl, kData };

enum class Role : uint8_t { kFollower, kCandidate, kLeader };

// Random, never zero, and new at each start of a replica.
using Incarnation = uint64_t;

// Sent to both peers regularly and on every change. A leader's is its beat.
struct Status {
  Role role = Role::kFollower;
  bool counts = false;
  bool witness = false;    // Whether `held` can be relied on by a peer that restarted.
  bool whole = false;      // Whether its log can be, too: `held` is no borrowed floor.
  bool has_state = false;  // Whether its log joins up with a checkpoint.
  bool led = false;        // Whether it hears a leader.
  Position last;
  Position held;  // Its last durable entry that a client may know of, or its floor if higher.
  Epoch durable_epoch = 0;
  Epoch wanted_epoch = 0;  // If not zero, asks the receiver to open this era.
  Index commit = 0;
  Duration beat{};  // When the next Status is due.
  Duration sent{};  // By the sender's clock.
  Duration echo{};  // The receiver's last `sent` plus the time since it arrived, or zero.
  // The last of the receiver's incarnations that the sender met before the present one, or zero.
  Incarnation previous = 0;
  std::optional<uint64_t> ration;  // See Drain.
  Since<7, Lineage> lineage;
};

struct VoteRequest {
  bool trial = false;  // A pre-vote: asks only whether a vote would be given.
  Position last;
};

struct Vote {
  bool trial = false;
  Bytes note;
};

// From the leader: stand now.
struct TakeOver {};

// Without entries, it asks whether the follower's log holds `previous`.
struct Append {
  uint64_t round = 0;  // Rises each time the leader starts again from another place.
  Base previous;
  std::vector<Entry> entries;
  // A follower that has an entry on disk, as the leader has, knows it committed.
  Index durable = 0;
  Index commit = 0;
  bool wants_receipt = true;  // Otherwise the answer may wait for the disk.
};

// From the leader, which sends nothing up to `base`, and finds that the follower's log lacks it.
struct Rebase {
  enum class Cause : uint8_t {
    kBehind,
    kBehindAndNeeded,  // Its state is one of only two, so it drops nothing until it has a newer
                       // one.
    kConflict,         // Even the start of its log is not the leader's history.
  };
  uint64_t round = 0;
  Base base;
  Cause cause = Cause::kBehind;
};

// How much of the leader's log is in the follower's memory, and on its disk.
struct Accepted {
  uint64_t round = 0;
  Index received = 0;
  Index durable = 0;
};

// The follower's log does not hold an Append's `previous`.
struct Rejected {
  uint64_t round = 0;
  std::optional<Index> retry_from;  // Nothing: no place in it can match.
};

struct Message {
  using Body =
      std::variant<Status, VoteRequest, Vote, TakeOver, Append, Rebase, Accepted, Rejected>;

  GroupId group = 0;
  Epoch epoch = 0;
  Incarnation from = 0;
  Incarnation to = 0;  // Zero until the sender has heard from the receiver.
  Body body;
};

// What a gateway last said of itself.
struct GatewayReport {
  GroupId group = 0;
  Epoch epoch = 0;     // It passes nothing from a lower one.
  Position committed;  // The highest that it may have shown to clients.
  bool witness = false;
  uint64_t chain = 0;  // The log's checksum at `committed`.

  bool operator==(const GatewayReport&) const = default;
};

// Left by a replica that stopped cleanly: the disk holds all that this incarnation promised.
struct Seal {
  Incarnation incarnation = 0;
  Epoch epoch = 0;
  Slot keeper = 0;  // The one peer that may confirm that no other incarnation has followed.

  bool operator==(const Seal&) const = default;
};

// What a Node has its owner keep in the log's Note. This is a stored format.
struct Memo {
  std::optional<GatewayReport> lost;  // What a gateway knew of, and the log has gone on without.
  std::optional<Seal> seal;

  bool operator==(const Memo&) const = default;
};

struct Outgoing {
  Slot to = 0;
  Channel channel = Channel::kControl;
  Message message;
};

}  // namespace understudy::log
