// Watches the disks and the wire, which no replica or client can do, for breaches of the promises.
// Each check throws a Violation that names the promise.
#pragma once

#include <map>
#include <set>

#include "tests/simulation/order_auditor.h"

namespace understudy::simulation {

class Auditor {
 public:
  explicit Auditor(World& world) : order(world) {}

  // A Kill must not reach back to an entry on whose digest output has passed a gateway.
  void output_passes(Epoch epoch, Index released) { released_.emplace(released, epoch); }
  // Each entry has one program, on every replica and in every replay.
  void program_runs(Position entry, const Bytes& program);
  void kill_is_run(Epoch logged_in, const runtime::Kill& kill) const;

  // Promise 3, and what promise 2 needs of a successor: the same initial sequence number, no
  // earlier timestamp, and no narrower window.
  void gateway_passes(Epoch epoch, const tcp::Segment& segment);

  void connection_opens(uint16_t client_port) { connections_[client_port] = {}; }
  // What follows may belong to a stray copy of the SYN.
  void connection_ends(uint16_t client_port) { connections_.erase(client_port); }

  // Of any packet that has passed a gateway.
  Epoch latest_epoch() const { return latest_epoch_; }

  OrderAuditor order;

 private:
  // The furthest that any packet went.
  struct Reach {
    std::optional<uint32_t> timestamp;
    std::optional<uint32_t> window_edge;
  };

  struct Connection {
    std::optional<uint32_t> server_isn;
    int scale = 0;
    Epoch epoch = 0;
    Reach so_far;
    Reach before_this_epoch;
  };

  static void check_succession(Connection& connection, Epoch epoch, const tcp::Segment& segment);

  std::map<uint16_t, Connection> connections_;
  std::map<Position, Bytes> programs_;
  Epoch latest_epoch_ = 0;
  std::set<std::pair<Index, Epoch>> released_;
};

}  // namespace understudy::simulation
