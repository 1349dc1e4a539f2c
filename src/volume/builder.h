// Makes a checkpoint from nothing, in place of any other in its folder.
#pragma once

#include "volume/file_system.h"
#include "volume/store.h"

namespace understudy::volume {

class Builder {
 public:
  explicit Builder(const Folder& folder);

  FileSystem& files() { return *files_; }
  // Call it after each write, so that the final sync is short.
  void write_back_if_due();
  // As FileSystem::allocate(), which leaves the file's size and times.
  int reserve(Inode file, Extent extent);
  void commit(Index index, Bytes note);

 private:
  Folder folder_;
  uint64_t seed_;
  Stores stores_;
  std::optional<FileSystem> files_;
  uint64_t written_back_ = 0;
};

}  // namespace understudy::volume
