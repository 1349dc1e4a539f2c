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
  bool is_read_only = false;
  bool is_noexec = false;
  std::string type;
  std::string source;
  std::string options;  // The file system's.
};

std::vector<Mount> list_mounts();
// The last of the deepest at or above that name, or null.
const Mount* mount_holding(const std::vector<Mount>& mounts, const Path& name);

class MountWatch {
 public:
  MountWatch();

  // Since it was made, or last asked.
  bool has_changed();

 private:
  Fd table_;
};

}  // namespace understudy
