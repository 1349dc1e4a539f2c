// What one connection has under way, as its kernel knows.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace understudy::link {

struct Flight {
  size_t room = 0;         // How much more could leave now, without waiting for an acknowledgment.
  size_t outstanding = 0;  // Not acknowledged, whether sent or not.
  uint64_t acknowledged = 0;
  Duration round_trip{};
  size_t waits_for_card = 0;  // Bytes that the windows allow, and this machine has yet to send.
  bool lane_is_busy = false;  // Much has yet to be encrypted.
};

}  // namespace understudy::link
