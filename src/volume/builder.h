// Makes a checkpoint from nothing, in place of any other in its folder.
#pragma once

#include "volume/file_system.h"
#include "volume/write_behind.h"

namespace understudy::volume {

class Builder {
 public:
  // Without a seed for its hashes, it draws one.
  explicit Builder(const Folder& folder, std::optional<uint64_t> seed = {});

  FileSystem& files() { return *files_; }
  // Call it after each write, so that the final sync is short.
  void write_back_if_due() { write_behind_.keep_up(); }
  // As FileSystem::allocate(), which leaves the file's size and times.
  int reserve(Inode file, Extent extent);
  void commit(Index index, Bytes note);

 private:
  Folder folder_;
  uint64_t seed_;
  Stores stores_;
  std::optional<FileSystem> files_;
  WriteBehind write_behind_{stores_};
};

}  // namespace understudy::volume
