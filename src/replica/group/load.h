// What a replica says of how it keeps up with the log, by which the primary paces it.
#pragma once

#include "base/time.h"
#include "log/protocol/message.h"
#include "runtime/channel/loaded.h"

namespace understudy::replica {

struct Load {
  Index committed = 0;
  Index executed = 0;
  Duration lag{};
  runtime::Eras
      eras;  // Until these are logged, the server takes blocks to be cached that are not here.
  Since<6, Duration> write_latency;            // As in log::Written.
  Since<7, Duration> worked;                   // By this life of the server, in all.
  Since<8, std::optional<uint64_t>> log_room;  // See log_room_left().
};

}  // namespace understudy::replica
