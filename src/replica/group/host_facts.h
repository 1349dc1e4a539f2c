// What a replica says of its machine, by which the primary chooses what the server is given.
#pragma once

#include "base/codec.h"
#include "base/time.h"
#include "replica/group/host_room.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

struct HostFacts {
  uint64_t machine = 0;
  uint64_t disk = 0;
  runtime::CpuProfile cpu;
  uint64_t volume_room = UINT64_MAX;
  HostRoom room;
  Duration real_time{};
  runtime::ProgramId installed;
  Since<7, bool> cannot_start_server;
};

}  // namespace understudy::replica
