#include "runtime/channel/runtime_files.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "base/files.h"
#include "runtime/channel/channel.h"

namespace understudy::runtime {
namespace {

dev_t device_of_memory_files() {
  const Fd sample(must(memfd_create("sample", MFD_CLOEXEC), "cannot create shared memory"));
  struct stat status {};
  fstat(sample.get(), &status);
  return status.st_dev;
}

}  // namespace

std::string shown_name_of_shared_memory() {
  return fmt::format("/memfd:{} ", kSharedMemoryName);
}

uint64_t sum(const SizesByInode& sizes) {
  uint64_t total = 0;
  for (const auto& [inode, size] : sizes) total += size;
  return total;
}

RuntimeFiles measure_runtime_files(pid_t process) {
  static const dev_t kMemoryDevice = device_of_memory_files();
  const bool is_own = process == getpid();
  const std::string shared_name = shown_name_of_shared_memory();
  RuntimeFiles files;
  for (const auto& link :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process))) {
    const int fd = std::stoi(link.path().filename());
    if (fd <= STDERR_FILENO || fd == kReplicaPoolFd) continue;
    struct stat status {};
    if ((is_own ? fstat(fd, &status) : stat(link.path().c_str(), &status)) != 0) continue;
    if (status.st_dev == kMemoryDevice) {
      const uint64_t size = files.in_memory[status.st_ino] = status.st_blocks * S_BLKSIZE;
      std::error_code has_closed;
      if (std::filesystem::read_symlink(link, has_closed).native().starts_with(shared_name)) {
        files.shared[status.st_ino] = size;
      }
    }
  }
  return files;
}

}  // namespace understudy::runtime
