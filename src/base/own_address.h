// Whether an address is this machine's.
#pragma once

#include "base/endpoint.h"

namespace understudy {

bool is_loopback(Ipv4 address);
// It sends nothing, and `ip_nonlocal_bind` does not mislead it.
bool is_own_address(Ipv4 address);

}  // namespace understudy
