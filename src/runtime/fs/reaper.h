// Frees the blocks of removed files a share at a time, once their index has been loaded. Otherwise
// a large or cold one would hold up the whole server. The server has the room back at once if
// it is known how much that is. If not, a call that lacks room waits for it.
#pragma once

#include <map>

#include "base/codec.h"
#include "runtime/kernel/wait_queue.h"
#include "volume/portion.h"

namespace understudy::runtime::fs {

class Reaper {
 public:
  // Whether it should get the file, rather than have it freed at once.
  bool wants(volume::Inode file) const;
  // A version, or a regular file that has no name, that the server can no longer reach.
  // `shared` is how many of its blocks others keep, if they have been counted.
  void take(volume::Inode file, std::optional<uint64_t> shared = std::nullopt);
  bool has(volume::Inode file) const { return files_.contains(file); }

  uint64_t files() const { return files_.size(); }
  // What they are sure to give back.
  uint64_t blocks() const { return blocks_; }

  // Also if old versions may turn out to take less of it.
  bool may_free_room() const;
  void end_entry();
  // For a call that has met ENOSPC, and changed nothing: that, or it parks to run again.
  Result refuse_or_park(Thread& thread);
  // Does a share now, even if it must wait for the disk. Returns false if there was none.
  bool hurry();

  void fields(Writer& writer) { writer(files_, blocks_, waiters_); }
  void fields(Reader& reader);

 private:
  struct Doomed {
    uint64_t offset = 0;  // Up to which it has been freed.
    uint64_t promised = 0;
  };

  bool has_work() const;
  void free_files();
  void sort_versions();
  void free_next(uint64_t& work);
  bool free_share(volume::Inode file, Doomed& doomed, uint64_t& work);

  std::map<volume::Inode, Doomed> files_;
  uint64_t blocks_ = 0;
  WaitQueue waiters_;
};

Reaper& reaper();

}  // namespace understudy::runtime::fs
