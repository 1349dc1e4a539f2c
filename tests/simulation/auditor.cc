#include "tests/simulation/auditor.h"

#include <bit>

#include "base/hash.h"
#include "tcp/sequence.h"

namespace understudy::simulation {
namespace {

void advance(std::optional<uint32_t>& furthest, uint32_t value) {
  if (!furthest || tcp::precedes(*furthest, value)) furthest = value;
}

}  // namespace

void Auditor::entry_is_durable(Slot slot, const log::Entry& entry) {
  disks_holding_[{entry.position.index, hash_of(entry.payload)}] |= 1 << slot;
}

void Auditor::entry_is_run(Slot slot, Index index, ByteView payload) const {
  const auto found = disks_holding_.find({index, hash_of(payload)});
  if (found == disks_holding_.end() || std::popcount(found->second) < 2) {
    throw Violation("promise 1: replica {} ran entry {} before two disks held it", slot, index);
  }
}

void Auditor::primary_sends(const tcp::Segment& segment, const ModelServer& server) const {
  const uint16_t port = segment.destination.port;
  const auto found = connections_.find(port);
  if (found == connections_.end() || !segment.has(tcp::kAck) || segment.has(tcp::kRst)) return;
  if (!server.is_alive()) return;
  const uint64_t committed = server.received_from(port);
  const tcp::Claimed acknowledged =
      tcp::from_wire(found->second.client_isn, segment.acknowledgment, committed);
  if (acknowledged > tcp::claimed(committed)) {
    throw Violation("promise 1: {} bytes from port {} are acknowledged, and only {} committed",
                    acknowledged, port, committed);
  }
}

// A later epoch may have gone on without the Kill, and with other entries in those places.
void Auditor::kill_is_run(Epoch logged_in, const runtime::Kill& kill) const {
  for (auto next = released_.lower_bound({kill.from.entry, 0});
       next != released_.end() && kill.rewrites(next->first); ++next) {
    if (kill.forced || next->second > logged_in) continue;
    throw Violation("promise 2: a Kill reaches back to entry {}, and output of entry {} has left",
                    kill.from.entry, next->first);
  }
}

void Auditor::gateway_passes(Epoch epoch, const tcp::Segment& segment) {
  if (epoch < latest_epoch_) {
    throw Violation("promise 3: a packet of epoch {} left after one of epoch {}", epoch,
                    latest_epoch_);
  }
  latest_epoch_ = epoch;
  const auto found = connections_.find(segment.destination.port);
  if (found == connections_.end() || segment.has(tcp::kRst)) return;
  Connection& connection = found->second;
  if (segment.has(tcp::kSyn)) {
    if (connection.server_isn.value_or(segment.sequence) != segment.sequence) {
      throw Violation("promise 2: port {} got two initial sequence numbers", found->first);
    }
    connection.server_isn = segment.sequence;
    connection.scale = segment.window_scale.value_or(0);
  }
  check_succession(connection, epoch, segment);
}

// Within one epoch, packets may overtake each other through different gateways.
void Auditor::check_succession(Connection& connection, Epoch epoch, const tcp::Segment& segment) {
  if (std::exchange(connection.epoch, epoch) != epoch) {
    connection.before_this_epoch = connection.so_far;
  }
  const Reach& before = connection.before_this_epoch;
  const uint16_t port = segment.destination.port;
  if (segment.timestamps) {
    if (before.timestamp && tcp::precedes(segment.timestamps->value, *before.timestamp)) {
      throw Violation("promise 2: port {} saw a timestamp go back in epoch {}", port, epoch);
    }
    advance(connection.so_far.timestamp, segment.timestamps->value);
  }
  if (segment.has(tcp::kSyn)) return;
  const uint32_t edge = segment.acknowledgment + (uint32_t{segment.window} << connection.scale);
  if (before.window_edge && tcp::precedes(edge + (1 << connection.scale), *before.window_edge)) {
    throw Violation("promise 2: port {} saw its window shrink in epoch {}", port, epoch);
  }
  advance(connection.so_far.window_edge, edge);
}

void Auditor::connection_opens(uint16_t client_port, uint32_t client_isn) {
  connections_[client_port] = {.client_isn = client_isn};
}

}  // namespace understudy::simulation
