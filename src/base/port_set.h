// A set of TCP ports.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace understudy {

struct PortSet {
  struct Range {
    uint16_t first = 0;
    uint16_t last = 0;

    bool operator==(const Range&) const = default;
  };

  static PortSet all() { return {{{0, UINT16_MAX}}}; }

  bool contains(uint16_t port) const {
    return std::any_of(ranges.begin(), ranges.end(),
                       [&](Range range) { return range.first <= port && port <= range.last; });
  }
  bool operator==(const PortSet&) const = default;

  std::vector<Range> ranges;
};

}  // namespace understudy
