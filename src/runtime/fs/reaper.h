// Frees the blocks of removed files a share at a time, once their index has been loaded. Otherwise
// a large or cold one would hold up the whole server. The server has the room back at once,
// unless a snapshot or a clone may keep it.
#pragma once

#include <map>

#include "base/codec.h"
#include "volume/portion.h"

namespace understudy::runtime::fs {

class Reaper {
 public:
  // Whether it should get the file, rather than have it freed at once.
  bool wants(volume::Inode file) const;
  // A version, or a regular file that has no name, that the server can no longer reach.
  void take(volume::Inode file);
  bool has(volume::Inode file) const { return files_.contains(file); }

  uint64_t files() const { return files_.size(); }
  // What they still take. Some of a sparse file's index is left out.
  uint64_t blocks() const { return blocks_; }

  void end_entry();

  void fields(Writer& writer) { writer(files_, blocks_); }
  void fields(Reader& reader);

 private:
  struct Doomed {
    uint64_t offset = 0;  // Up to which it has been freed.
    bool frees_all = false;
  };

  bool free_share(volume::Inode file, Doomed& doomed, uint64_t& work);

  std::map<volume::Inode, Doomed> files_;
  uint64_t blocks_ = 0;
};

Reaper& reaper();

}  // namespace understudy::runtime::fs
