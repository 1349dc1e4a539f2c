// All that the server gets from outside and gives back, other than the network's bytes.
#pragma once

#include <fmt/format.h>

#include "base/server_spec.h"
#include "runtime/channel/host_limits.h"
#include "runtime/host/clocks.h"
#include "runtime/host/digest.h"
#include "runtime/host/notices.h"
#include "runtime/host/random.h"
#include "runtime/host/requests.h"

namespace understudy::runtime {

struct Host {
  Index entry = 0;    // The last one taken.
  ServerSpec server;  // From the last Start.
  HostLimits limits;  // As last logged, like the next.
  MeasuredMemory measured;
  uint64_t granted_memory = 0;  // See is_beyond_grant().
  Clocks clocks;
  Random random;
  Digest digest;
  Notices notices;
  uint64_t refused_calls = 0;
  HostRequests requests;
};

inline Host host;

// How much memory the server is told that it has.
inline uint64_t memory_size() {
  return host.server.memory_limit != 0 ? host.server.memory_limit : host.limits.machine_memory;
}

// Notices of one wording are of one kind.
inline void add_notice(fmt::string_view wording, std::string text) {
  host.notices.add({wording.data(), wording.size()}, std::move(text));
}

template <class... Args>
void notice(fmt::format_string<Args...> format, Args&&... args) {
  add_notice(format, fmt::format(format, std::forward<Args>(args)...));
}

// For `return unsupported(ENOPROTOOPT, "socket option {}", name);` in a system call.
template <class... Args>
int64_t unsupported(int error, fmt::format_string<Args...> what, Args&&... args) {
  ++host.refused_calls;
  add_notice(what, "not supported: " + fmt::format(what, std::forward<Args>(args)...));
  return -error;
}

}  // namespace understudy::runtime
