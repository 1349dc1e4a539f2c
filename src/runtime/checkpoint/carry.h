// All that one runtime program hands to the next, beside the files. This is a stored format, which
// every later release reads.
#pragma once

#include "base/bytes.h"
#include "base/position.h"
#include "base/time.h"

namespace understudy::runtime {

// The only attachment of a Switch's checkpoint: the writer's runtime version, and then a Carry.
inline constexpr uint32_t kCarryAttachment = INT32_MAX;

struct Carry {
  DigestAt digest;
  Duration real_time{};
  Duration monotonic_time{};
  Bytes connections;  // Streams::describe(). Clients have yet to take some of their output.
};

}  // namespace understudy::runtime
