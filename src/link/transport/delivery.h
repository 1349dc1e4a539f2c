// How a link's sending fares, as its kernel knows.
#pragma once

#include <cstdint>

namespace understudy::link {

struct Delivery {
  uint64_t bytes = 0;  // That the other machine has acknowledged. It starts over with the link.
  // Bytes are being resent, or wait for the network. Not so if they wait for their reader.
  bool waits_for_path = false;
  uint32_t segment = 0;  // The bytes in its largest packets.
};

}  // namespace understudy::link
