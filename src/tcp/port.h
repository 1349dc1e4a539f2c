// A port that the server listens on. Each family has its own.
#pragma once

#include "base/ip_address.h"

namespace understudy::tcp {

struct Port {
  Port(uint16_t of_v4 = 0) : number(of_v4) {}
  Port(const IpEndpoint& local) : number(local.port), is_v6(!local.address.is_v4()) {}

  auto operator<=>(const Port&) const = default;  // NOLINT(modernize-use-nullptr)
  void fields(auto& archive) { archive(number, is_v6); }

  uint16_t number;
  bool is_v6 = false;
};

}  // namespace understudy::tcp
