// What this machine, and the cgroups and resource limits of this process, have to give.
#pragma once

#include <string>
#include <vector>

#include "base/files.h"

namespace understudy {

struct HostResources {
  // `root` holds proc and sys.
  static HostResources measure(const Path& root = "/");

  uint64_t memory = 0;
  uint64_t free_memory = 0;  // Caches count as free.
  uint64_t free_swap = 0;
  bool may_swap = false;
  uint64_t tasks = 0;  // Processes and threads.
  uint64_t free_tasks = 0;
  uint64_t mappings = 0;  // For each process, as are the descriptors.
  uint64_t descriptors = 0;
};

// Limits that cannot be turned into errors for the server, each with its remedy. Soft ones are
// raised instead.
std::vector<std::string> lift_fatal_limits();

// The number after `label` in a file of the kernel's that has such a pair on each line, or zero.
uint64_t labelled_number(std::string_view text, std::string_view label);
// Empty if it cannot be read: the process has ended, say.
std::string read_kernel_file(const Path& path);

}  // namespace understudy
