// The host's routing, as far as virtual addresses are concerned.
#pragma once

#include "base/ip_address.h"

namespace understudy::gateway {

bool is_local(const IpAddress& address);
// Throws if an address is local, since this host's kernel would then reset every connection.
void check_not_local(const DualAddress& virtual_address);
// A route into the device, and a blackhole that takes over when the device is gone.
void add_routes(const DualAddress& virtual_address, int device_index);
// A dormant device still passes packets, but does not count as running, as for keepalived.
void set_dormant(const std::string& device, bool dormant);
// For packets that come out of the device. It works where /proc/sys is read-only.
void turn_on_forwarding(const std::string& device);

}  // namespace understudy::gateway
