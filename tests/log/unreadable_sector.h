// Makes one sector of a file fail to be read, by standing in for the C library's pread.
#pragma once

#include <cerrno>

#include "base/files.h"

namespace understudy::log::testing {

class UnreadableSector {
 public:
  UnreadableSector(const Path& path, uint64_t offset, int code = EIO);
  UnreadableSector(const UnreadableSector&) = delete;
  UnreadableSector& operator=(const UnreadableSector&) = delete;
  ~UnreadableSector();

 private:
  Fd file_;  // So that no other file gets its inode number.
};

}  // namespace understudy::log::testing
