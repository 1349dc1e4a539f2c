// The `ports` setting.
#pragma once

#include "base/port_set.h"
#include "config/setting.h"

namespace understudy::config {

// Takes "all", a port, a range such as "40000-40100", or a list of those.
PortSet read_ports(const Setting& setting);

}  // namespace understudy::config
