// A client whose session takes one machine's runtime down, as a lack of memory would.
#pragma once

#include <cstdint>
#include <vector>

namespace understudy::simulation {

struct Poison {
  enum class Strikes : uint8_t {
    kRequest,  // As the server reads past `offset`.
    kCut,      // From then on, while the session lasts.
    kRestore,  // The same.
  };

  Strikes strikes = Strikes::kRequest;
  uint16_t port = 0;
  uint64_t offset = 0;
  uint64_t times = UINT64_MAX;
  uint64_t jitter = 0;  // Each life of the runtime gets further by up to this much.
  uint64_t luck = 0;
  bool hides = false;          // Another process gets the blame.
  bool crowds = false;         // It is the machine that has no task left for the request.
  bool takes_replica = false;  // The server swells, and all of the machine's processes end.
  bool is_silent = false;      // They end without the swelling.

  // Whether it strikes in a session that has read from `before` to `after`.
  bool spend(Strikes when, uint16_t client_port, uint64_t before, uint64_t after) {
    if (when != strikes || client_port != port || times == 0) return false;
    if (before > offset + luck || after <= offset + luck) return false;
    --times;
    return true;
  }
};

// Thrown through the model server, which is of no use afterwards.
struct Poisoned {
  uint64_t moment = 0;
  int32_t process = 0;
  bool crowded = false;
  bool takes_replica = false;
  bool is_silent = false;
};

}  // namespace understudy::simulation
