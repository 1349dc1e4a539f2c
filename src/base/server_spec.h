// How to run the server. It is logged at each start, so all replicas use the primary's settings.
#pragma once

#include <csignal>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ip_address.h"
#include "base/time.h"

namespace understudy {

struct ServerSpec {
  std::vector<std::string> command;      // The first word is an absolute path.
  std::vector<std::string> environment;  // NAME=value
  std::string directory;
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  std::string host_name;
  DualAddress virtual_address;
  std::vector<std::string> data;  // Absolute paths, as are the logs.
  std::vector<std::string> logs;
  uint64_t open_files = 0;
  uint64_t memory_limit = 0;  // Bytes, for each process. Zero if only the machines limit it.
  uint64_t volume_limit = 0;  // Bytes.
  int32_t stop_signal = SIGTERM;
  Duration stop_timeout = 90s;
  bool ignore_sigpipe = true;
  std::vector<std::vector<std::string>> daemons;  // Each is like `command`.
  Since<6, bool> hides_snapshots;                 // Jobs see them all the same.
  Since<6, bool> keeps_host_name;  // One that the volume has recorded replaces `host_name`.

  bool operator==(const ServerSpec&) const = default;
};

}  // namespace understudy
