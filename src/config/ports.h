// The settings that list ports: `ports` and `outbound`.
#pragma once

#include "base/destinations.h"
#include "base/port_set.h"
#include "config/setting.h"

namespace understudy::config {

// Takes "all", a port, a range such as "40000-40100", or a list of those.
PortSet read_ports(const Setting& setting);
Destinations read_destinations(const Setting& setting, const DualAddress& own);

}  // namespace understudy::config
