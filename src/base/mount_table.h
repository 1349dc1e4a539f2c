// The mounts of this process's namespace, as the kernel lists them.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"

namespace understudy {

inline constexpr const char* kMountTable = "/proc/self/mountinfo";

struct Mount {
  uint64_t id = 0;
  uint64_t parent = 0;
  std::string device;  // The same for every copy of a mount.
  Path root;           // What it shows of its file system.
  Path point;
  std::string type;
  std::string source;
  std::string options;  // The file system's.
};

std::vector<Mount> list_mounts();

}  // namespace understudy
