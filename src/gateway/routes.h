// The host's routing, as far as virtual addresses are concerned.
#pragma once

#include "base/ip_address.h"

namespace understudy::gateway {

bool is_local(const IpAddress& address);
// Empty if there is no route.
std::string interface_towards(const IpAddress& address);
// Throws if an address is local, since this host's kernel would then reset every connection.
void check_not_local(const DualAddress& virtual_address);
// A route into the device, and one into the sink, which takes over when the device is gone. A
// blackhole alone would give this host's own clients EINVAL.
void add_routes(const DualAddress& virtual_address, int device_index, int sink_index);
// Whatever add_routes() has left for other addresses, in this process or an earlier one.
void remove_routes_except(const std::vector<DualAddress>& kept);
// A dormant device still passes packets, but does not count as running, as for keepalived.
void set_dormant(const std::string& device, bool dormant);
// For packets that come out of the device. It works where /proc/sys is read-only.
void turn_on_forwarding(const std::string& device);

}  // namespace understudy::gateway
