// Fleets as plain data, for the policies.
#pragma once

#include <fmt/format.h>

#include "machine/policy.h"

namespace understudy::machine {

inline Endpoint address_of(size_t machine) {
  return {static_cast<Ipv4>(0x0a00'0000 + machine), 7400};
}

inline size_t number_at(Endpoint address) {
  return address.address - address_of(0).address;
}

// The zones take the machines in turn.
inline config::Machine machine_number(size_t number, size_t zones) {
  return {{fmt::format("m{}", number), address_of(number)},
          zones == 0 ? "" : fmt::format("z{}", number % zones)};
}

inline config::Config fleet_of(size_t machines, size_t zones) {
  config::Config config;
  for (size_t i = 0; i < machines; ++i) config.machines.push_back(machine_number(i, zones));
  return config;
}

inline Need need_on(std::array<size_t, kReplicas> machines, Slot slot,
                    std::string group = "share") {
  Need need{.group = std::move(group), .slot = slot, .seats = {.group = 1}};
  std::ranges::transform(machines, need.seats.addresses.begin(), address_of);
  return need;
}

}  // namespace understudy::machine
