// The story that one seed tells: form a group, let the Nemesis loose, see every connection finish,
// and then put one of promises 4, 5 and 6 to the test.
#pragma once

#include <string>

#include "tests/simulation/world/world.h"

namespace understudy::simulation {

struct Result {
  std::string violation;  // Empty if there was none.
  uint64_t fingerprint = 0;
  Tally tally;
  Timings timings;
};

// All but the first give every seed what otherwise only a few draw.
enum class Theme : uint8_t {
  kAny,
  kLoss,
  kCuts,
  kCrowd,
  kSlowDisk,
  kFlood,
  kRest,
  kRebuild,
  kMemory,
  kSecret,
  kChance,
  kWitness,
  kSeats,
  kMoves,
  kFatalMove,
  kTrust,
  kFullLog,
  kLaggard,
  kSlowCuts
};

// `traced` prints what happens.
Result run_scenario(uint64_t seed, Theme theme, bool traced = false);

}  // namespace understudy::simulation
