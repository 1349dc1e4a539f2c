#include "tests/log/unreadable_sector.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>

namespace {

std::atomic<ino_t> bad_inode = 0;
std::atomic<uint64_t> bad_offset = 0;
std::atomic<int> bad_code = 0;

ino_t inode_of(int fd) {
  struct stat status {};
  ::fstat(fd, &status);
  return status.st_ino;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int fd, void* into, size_t size, off_t offset) {
  if (bad_inode != 0 && bad_offset - offset < size && inode_of(fd) == bad_inode) {
    errno = bad_code;
    return -1;
  }
  return ::syscall(SYS_pread64, fd, into, size, offset);
}

namespace understudy::log::testing {

UnreadableSector::UnreadableSector(const Path& path, uint64_t offset, int code)
    : file_(open_file(path, O_RDONLY)) {
  bad_offset = offset;
  bad_code = code;
  bad_inode = inode_of(file_.get());
}

UnreadableSector::~UnreadableSector() {
  bad_inode = 0;
}

}  // namespace understudy::log::testing
