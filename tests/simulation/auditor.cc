#include "tests/simulation/auditor.h"

#include "tcp/sequence.h"

namespace understudy::simulation {
namespace {

void advance(std::optional<uint32_t>& furthest, uint32_t value) {
  if (!furthest || tcp::precedes(*furthest, value)) furthest = value;
}

}  // namespace

void Auditor::program_runs(Position entry, const Bytes& program) {
  if (programs_.emplace(entry, program).first->second == program) return;
  throw Violation("two runtime programs have run entry {}", entry.index);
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

}  // namespace understudy::simulation
