// How much of what callers and the host have said goes into one entry.
#pragma once

#include <vector>

#include "base/codec.h"
#include "runtime/channel/entry.h"

namespace understudy::replica {

inline constexpr size_t kMostControlBytes = 8 * kMiB;

// Only callers' messages and the host's answers can be large. Those that do not fit stay, in order.
inline std::vector<runtime::Control> take_what_fits(std::vector<runtime::Control>& waiting) {
  std::vector<runtime::Control> taken;
  size_t bytes = 0;
  for (runtime::Control& control : std::exchange(waiting, {})) {
    const auto* answer = std::get_if<runtime::HostAnswer>(&control);
    const auto* message = std::get_if<runtime::ToJob>(&control);
    const bool waits = (answer || message) && bytes >= kMostControlBytes;
    bytes += answer ? answer->answer.size() : message ? encode(*message).size() : 0;
    (waits ? waiting : taken).push_back(std::move(control));
  }
  return taken;
}

}  // namespace understudy::replica
