// The logged death of a process that takes the runtime down with it. See replica/server/coroner.h.
#pragma once

#include <compare>
#include <string>

#include "base/codec.h"
#include "base/position.h"
#include "runtime/channel/counting_point.h"
#include "volume/block.h"

namespace understudy::runtime {

// A place in the server's run that is the same on every replica.
struct Point {
  Index entry = 0;
  uint64_t moment = 0;  // Rises with each call and each return from one. Zero as the entry opens.

  auto operator<=>(const Point&) const = default;
};

inline bool is_in_servers_code(uint64_t moment) {
  return moment != 0 && moment % 2 == 0;
}

inline constexpr int32_t kWholeServer = 0;
inline constexpr int32_t kNoProcess = -1;

// Where a runtime stands that makes no progress.
struct Standstill {
  uint64_t moment = 0;
  int32_t process = kWholeServer;
  bool is_runaway = false;  // A worker or a job's process computes, in its own code or in a call.
  uint64_t object = 0;      // The one whose destructor has computed for seconds.
  // The processor time that this moment has taken, as far as that is known.
  Duration computed = Duration::max();
  std::vector<CountingPoint> loops;  // Those that it has been found in.
};

// From a point until the end of the entry that holds this control, that process gets SIGKILL if it
// lives. The point usually lies in an earlier entry, so the replica passes it on with each Run.
struct Kill {
  Point from;
  Index until = 0;
  int32_t process = kWholeServer;
  bool forced = false;      // By the operator, although output after the point may have left.
  bool is_largest = false;  // The process was chosen for the memory that it uses on the primary.
  std::string why;
  // With kNoProcess: blocks that count as lost from the start of that entry.
  Since<5, std::vector<volume::BlockName>> lost;
  // An object that is never destroyed from the start of that entry on, since that would not return.
  Since<6, uint64_t> spared;
  // With kNoProcess: these count from that point, or in version 7 from the start of its entry.
  Since<7, std::vector<CountingPoint>> points;

  bool rewrites(Index index) const { return index >= from.entry && index < until; }
};

}  // namespace understudy::runtime
