// The primary's decisions on what the server may take of the three machines.
//
// A machine's settings bind the server even while it is down, since it must be able to return. But
// what other programs leave free counts only if two machines are short of it. One such machine
// loses its replica, and clients must not notice.
//
// Likewise the largest copy of the server decides on refusals, since any may become the primary's,
// and it takes two copies to have a process killed.
#pragma once

#include <optional>

#include "replica/group/host_room.h"
#include "replica/policy/use_history.h"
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

  void note(const runtime::ServerUse& use);
  runtime::HostLimits choose_limits(const HostRooms& rooms) const;
  // Of the copies of the server, in rising order. None counts as smaller than this replica's.
  std::array<uint64_t, kReplicas> sizes(const HostRooms& rooms,
                                        const runtime::ServerUse& use) const;

  // What earlier primaries left.
  struct Legacy {
    runtime::HostLimits limits;
    uint64_t memory = 0;  // That the server has held ever since.
  };

  std::optional<Index> first_entry_;  // Of this primary.
  std::optional<Legacy> legacy_;      // Once the server has been measured after them, or started.
  UseHistory history_;
  std::optional<runtime::HostLimits> logged_;
  std::optional<runtime::MeasuredMemory> logged_memory_;
  // A measurement from before this entry describes processes that have since been ended.
  Index measured_after_ = 1;
};

}  // namespace understudy::replica
