// The primary's decisions on what the server may take of the three machines.
//
// A machine's settings bind the server even while it is down, since it must be able to return. But
// what other programs leave free counts only if two machines are short of it. One such machine
// loses its replica, and clients must not notice.
#pragma once

#include <optional>

#include "replica/group/host_room.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

class Rationing {
 public:
  // Adds whatever has changed enough, for the entry that will have this index. They go first, so
  // that a server is started under them.
  void add_controls(const HostRooms& rooms, const runtime::ServerUse& use, Index index,
                    std::vector<runtime::Control>& controls);
  // If the machines are about to run out.
  std::optional<runtime::OutOfMemory> choose_victim(const HostRooms& rooms,
                                                    const runtime::ServerUse& use);

 private:
  static constexpr Index kUnproposed = UINT64_MAX;

  std::optional<runtime::HostLimits> logged_;
  std::optional<runtime::MeasuredMemory> logged_memory_;
  // A measurement from before this entry describes processes that have since been ended.
  Index measured_after_ = 1;
};

}  // namespace understudy::replica
