// Tells a node's process from its predecessor, which after a reboot may have had the same id.
#pragma once

#include <random>

namespace understudy::service {

inline uint32_t instance() {
  static const uint32_t drawn = std::random_device()();
  return drawn;
}

}  // namespace understudy::service
