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

// `traced` prints what happens.
Result run_scenario(uint64_t seed, bool traced = false);

}  // namespace understudy::simulation
