// Runs a server as a primary would, against visitors, and keeps the entries that it was given.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/destinations.h"
#include "base/files.h"
#include "base/position.h"
#include "base/server_spec.h"
#include "check/peers.h"
#include "check/visitors.h"
#include "runtime/driver/host_fetch.h"

namespace understudy::check {

// The index of the checkpoint that prepare_state() makes.
inline constexpr Index kFirstIndex = 1;

struct Trial {
  ServerSpec server;
  runtime::HostPolicy policy;
  Destinations outbound;
  StandIns stand_ins;
  std::string client;       // A shell command. Empty for probes.
  uint16_t port = 0;        // For the client. Zero for the lowest that the server listens on.
  bool until_exit = false;  // The program needs no visitors, and ends by itself.
  Duration time_limit = 30s;
  AsCaller as_caller;
};

struct Recording {
  struct Step {
    Bytes entry;
    uint64_t digest = 0;
  };

  std::vector<Step> steps;
  uint64_t calls = 0;
  std::set<uint16_t> ports;
  Duration time_to_listen{};
  Traffic traffic;
  std::set<IpEndpoint> peers;
  std::vector<std::string> notices;
  std::optional<int32_t> exit_status;
  bool timed_out = false;
  std::string failure;  // Why the runtime could not go on, if it could not.
};

// Imports the server's data folders, as `init` does.
void prepare_state(const Trial& trial, const Path& state);

// `state` must be prepared. It is left with a checkpoint of the end, unless there was a failure.
Recording record(const Trial& trial, const Path& state);

}  // namespace understudy::check
