// Frees the blocks of removed files a share at a time, once their index has been loaded. Otherwise
// a large or cold one would hold up the whole server. The server has the room back at once.
#pragma once

#include <map>

#include "base/codec.h"
#include "volume/portion.h"

namespace understudy::runtime::fs {

class Reaper {
 public:
  // Whether it should get the file, rather than have it freed at once.
  bool wants(volume::Inode file) const;
  // A regular file that has no name, and that the server can no longer reach.
  void take(volume::Inode file);
  bool has(volume::Inode file) const { return files_.contains(file); }

  uint64_t files() const { return files_.size(); }
  // What they still take. Some of a sparse file's index is left out.
  uint64_t blocks() const { return blocks_; }

  void end_entry();

  void fields(Writer& writer) { writer(files_, blocks_); }
  void fields(Reader& reader);

 private:
  uint64_t free_share(volume::Inode file, uint64_t& offset);

  std::map<volume::Inode, uint64_t> files_;  // With the offset up to which each has been freed.
  uint64_t blocks_ = 0;
};

Reaper& reaper();

}  // namespace understudy::runtime::fs
