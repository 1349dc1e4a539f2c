// Whether this host lets clients on other machines through. Linux decides by the setting of the
// interface that a packet comes in on, and `net.ipv4.ip_forward` only sets them all. IPv6 has one
// setting for the whole host.
#pragma once

#include <string>
#include <vector>

#include "base/ip_address.h"

namespace understudy::gateway {

// Of the interfaces that are up, and could lead to a client.
struct Forwarding {
  std::vector<std::string> off;
  bool on_somewhere = false;
  bool is_wanted = false;  // By ip_forward. A gateway on a client's own machine does without.
  bool lacks_v6 = false;
  uint64_t refusals = 0;  // Packets for others that came in where forwarding is off.

  // Only the families of these addresses count.
  static Forwarding of_this_host(const std::vector<DualAddress>& addresses);

  // It was meant to serve other machines, and cannot.
  bool is_blocked() const { return is_wanted && !on_somewhere && !off.empty(); }
  // Who is shut out, and the cure. Empty if nobody is.
  std::string gap() const;
};

bool forwards_from(const std::string& interface);

}  // namespace understudy::gateway
