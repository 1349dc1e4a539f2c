// A replica's account of itself, for the operator.
#pragma once

#include <optional>
#include <string>

#include "base/process.h"
#include "replica/policy/window.h"
#include "replica/server/runtime_choice.h"
#include "replica/view.h"
#include "tcp/stack.h"

namespace understudy::replica {

struct Status {
  GroupId group = 0;
  std::string role;
  Epoch epoch = 0;
  std::optional<Slot> primary;
  std::string why_not_ready;  // Empty if it could serve within half a second.
  std::string standstill;     // Why this primary serves nobody, if so.
  bool counts = false;
  bool serving = false;
  bool draining = false;
  Duration lag{};
  std::string_view rejoin;  // Its state, unless it is in step or ready.
  std::optional<Duration> rejoin_left;
  Duration disk_wait{};
  Index committed = 0;
  Index executed = 0;
  uint32_t gateways_reached = 0;
  std::optional<Index> checkpoint;
  Checkpointer::Figures checkpoints;
  bool server_alive = false;
  std::string server_stopping;  // The processes that have had their stop signal, and remain.
  uint64_t server_starts = 0;
  Duration server_silence{};
  uint64_t takeovers = 0;
  std::optional<RuntimeChoice> program;  // Nothing without a checkpoint.
  bool runtime_awaits_clock = false;
  std::optional<OutageRules> outage_rules;  // Of a primary that serves.
  uint64_t window_bytes = 0;                // Likewise.
  std::optional<Window::Limit> held_by;
  Incidents::Record record;
  std::string doubt;           // On a primary, while any memory is in doubt.
  std::string nondeterminism;  // Empty unless copies of the server keep differing.
  tcp::Stack::Counters tcp;
  std::vector<uint16_t> listening_ports;
  std::vector<std::string> addresses_without_listener;
  runtime::VolumeUse volume;
};

// Where a copy of the server runs and has not diverged.
struct alignas(4) Soundness {
  bool own = false;
  bool of_a_peer = false;
  bool own_is_strained = false;
};

Status status_of(const ReplicaView& replica, Instant now);
std::string why_not_ready(const ReplicaView& replica, Instant now);
Soundness soundness_of(const ReplicaView& replica, Instant now);

}  // namespace understudy::replica
