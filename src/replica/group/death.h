// What a replica says of its runtime's deaths.
#pragma once

#include <string>

#include "log/protocol/message.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

// The latest of several deaths of a replica's runtime.
struct Death {
  runtime::Point at;
  int32_t process = runtime::kWholeServer;
  bool restoring = false;
  bool blameless =
      false;  // Nothing shows that the server caused it, so it is no reason for a Kill.
  std::string message;
  Index since = 0;     // Where the log stood at the first.
  Index furthest = 0;  // The last entry in which any of those lives died in the same way.
  int32_t furthest_process = runtime::kWholeServer;  // The one that was blamed there.
  Index surveyed = 0;                                // It knew of every Kill up to here.
  int32_t cuts = 0;            // If it was in a cut: how many in a row have been deadly.
  Duration checkpoint_time{};  // Of the checkpoint that the life began with. Since 1970.
  Since<6, uint64_t> object;   // The one whose destructor ran.

  bool operator==(const Death&) const = default;
};

}  // namespace understudy::replica
