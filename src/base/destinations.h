// Where a server may connect and send datagrams to: the `outbound` setting.
#pragma once

#include "base/ip_address.h"
#include "base/port_set.h"

namespace understudy {

struct Destinations {
  struct Range {
    IpAddress first;
    IpAddress last;
    PortSet::Range ports;

    bool operator==(const Range&) const = default;
  };

  bool contains(const IpEndpoint& peer) const {
    return std::ranges::any_of(ranges, [&](const Range& range) {
      return range.first.is_v4() == peer.address.is_v4() && range.first <= peer.address &&
             peer.address <= range.last && range.ports.first <= peer.port &&
             peer.port <= range.ports.last;
    });
  }
  bool operator==(const Destinations&) const = default;

  std::vector<Range> ranges;
};

}  // namespace understudy
