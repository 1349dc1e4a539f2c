// What one replica's machine can give the server.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/host_resources.h"
#include "runtime/channel/server_use.h"

namespace understudy::replica {

// Of one replica's copy of the server.
struct ServerSize {
  Index entry = 0;  // As in ServerUse.
  uint64_t bytes = 0;
};

struct HostRoom;
// What each machine last said. Nothing if it never has.
using HostRooms = std::array<std::optional<HostRoom>, kReplicas>;

struct HostRoom {
  static HostRoom of(const HostResources& host, const runtime::ServerUse& use);

  // Where this machine's settings allow less than the best of the others', and what to do.
  std::vector<std::string> shortfalls(const HostRooms& others) const;

  runtime::HostLimits most;  // If the server had the machine to itself.
  // Beside the other groups and programs that are there now.
  uint64_t memory = UINT64_MAX;
  uint64_t fatal_memory = UINT64_MAX;
  uint64_t processes = UINT64_MAX;
  Since<8, ServerSize> server;
};

}  // namespace understudy::replica
