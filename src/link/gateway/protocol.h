// What a gateway and a replica say to each other. A gateway dials every replica of every group
// twice: a control link for reports and grants, and a data link for packets.
#pragma once

#include <optional>
#include <variant>

#include "base/codec.h"
#include "base/lineage.h"
#include "base/pieces.h"
#include "base/seats.h"
#include "base/time.h"

namespace understudy::link {

// A lease runs from the moment the gateway asked, for the term that it asked for, and needs grants
// from two replicas. A new primary may have to wait for its end, so terms are as short as they can
// be, and zero on a gateway that has nothing to pass.
inline constexpr Duration kShortestLease = 120ms;
inline constexpr Duration kLease = 600ms;  // The longest.
inline constexpr Duration kLeaseRenewal = 150ms;
// How long a replica assumes that a lease which it granted may last, allowing for clock drift.
constexpr Duration lease_bound(Duration term) {
  return term + term / 16;
}
inline constexpr Duration kLeaseBound = lease_bound(kLease);
// Longer than a failover, even one that waits for a lease to run out.
inline constexpr Duration kLongStall = 1s;
inline constexpr Duration kOldestHearsay = 400ms;

// Asks for a lease, and promises to pass no more packets of an epoch below `epoch`. Sent to all
// three replicas three times in a term and at least every kLeaseRenewal, or kRest at rest; when a
// link comes up; and at once when `epoch` rises.
struct Report {
  uint64_t serial = 0;  // From 1.
  GroupId group = 0;
  Epoch epoch = 0;  // The highest that any replica has named.
  Stamp stamp;      // The highest of each half, over all stamps accepted.
  // Whether `stamp` also covers what this gateway passed before it last started. It does once the
  // gateway has accepted an Outbound under a lease.
  bool witness = false;
  // The highest epoch whose winner has itself told this gateway process so. Only this shows that
  // the process which holds the lease has fenced: `epoch` may come from one that has since died.
  Epoch acknowledged = 0;
  // It has had no primary, or no lease, for kLongStall or since it started. The end of that is
  // reported at once.
  bool stalled = false;
  // While its data link to the primary of `epoch` is choked: the bytes a second that it carries.
  std::optional<uint64_t> choke;
  Duration term{};    // At most kLease.
  bool calm = false;  // The group may rest. The end of that is reported at once.
  Since<7, Lineage> lineage;
  // The latest that any grant has named. A replica takes them in before it answers, or believes
  // the rest.
  Since<7, std::optional<Seats>> seats;
};

// Answers a Report. With serial 0 it is news that the replica's epoch or role changed.
struct Grant {
  uint64_t serial = 0;
  GroupId group = 0;
  Epoch epoch = 0;
  bool counts = false;   // False from a replica that may not vote yet: it grants no lease.
  bool serving = false;  // This replica leads `epoch` and takes packets.
  uint64_t log_bytes =
      0;                 // As in Outbound, if serving: old batches are dropped before any is sent.
  bool leads = false;    // This replica has won `epoch`.
  bool outdone = false;  // The path to this gateway is choked, and that to another is much better.
  bool served = false;   // It follows a primary which said within kOldestHearsay that it serves.
  bool rests = false;    // See base/rest.h.
  Since<7, Lineage> lineage;
  Since<7, std::optional<Seats>> seats;
  Since<7, HolderId> holder;  // The sender.
};

// A replica drops batches addressed to an epoch that it does not serve.
struct Inbound {
  Epoch epoch = 0;
  uint64_t serial = 0;       // Rises along one data link.
  bool redelivered = false;  // Held while no primary served, or sent before.
  SharedBytes packets;
  uint64_t horizon = 0;  // From the last Outbound before these arrived, if any.
};

// Also sent without packets: to settle, and in answer to a Report whose stamp is behind.
struct Outbound {
  Epoch epoch = 0;
  Stamp stamp;
  uint64_t settled = 0;    // What this link's batches up to this serial changed is committed.
  uint64_t log_bytes = 0;  // Bytes committed in the group's life, which ages held batches.
  Pieces packets;
  bool wants_report = false;  // A reply to a command waits until a gateway holds this stamp.
  uint64_t horizon = 0;       // The last connection opened. See tcp::Horizon.
  Duration gathering{};       // How long clients' packets may wait for company.
};

// From any replica, over the data link, to time its path. The gateway sends it back.
struct Trial {
  uint64_t serial = 0;
  SharedBytes padding;
};

using ToReplica = std::variant<Report, Inbound, Trial>;
using ToGateway = std::variant<Grant, Outbound, Trial>;

}  // namespace understudy::link
