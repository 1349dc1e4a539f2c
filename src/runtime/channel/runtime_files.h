// The files in which a runtime keeps memory. All its processes have the same descriptors.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace understudy::runtime {

using SizesByInode = std::map<ino_t, uint64_t>;

inline constexpr const char* kSharedMemoryName = "shared";  // Of each of the server's memfds.

// How /proc shows that name.
std::string shown_name_of_shared_memory();

uint64_t sum(const SizesByInode& sizes);

struct RuntimeFiles {
  SizesByInode in_memory;  // Shared memory, mapped files' pages, and the runtime's heap.
  SizesByInode shared;     // The first of those.
};

// Throws if that process has ended.
RuntimeFiles measure_runtime_files(pid_t process);

}  // namespace understudy::runtime
