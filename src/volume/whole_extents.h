// btrfs frees an extent, of up to 128 MiB, only once no part of it is in use. So a store that
// overwrites single blocks, or punches them out, would lose room that no size shows. There, a store
// is written in place, and takes and returns its room in small extents of one size.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/files.h"

namespace understudy::volume {

class WholeExtents {
 public:
  struct Range {
    uint64_t start = 0;
    uint64_t end = 0;
  };

  explicit WholeExtents(int file) : file_(file) {}

  // For a file that is open for writing. Null unless it is on btrfs, and is empty or was made so.
  static std::unique_ptr<WholeExtents> of(const Fd& file);
  // The part that can be returned.
  static Range within(Range range);

  // Before the range is written, on any thread.
  void prepare(Range range);
  // Before it is punched out.
  void forget(Range range);

 private:
  int file_;
  std::mutex mutex_;
  std::vector<bool> is_taken_;  // For each extent, as far as is known.
};

// Writing in place turns btrfs's checksums off, by which it chooses among its own copies and
// repairs them. An earlier round has no peer to do that. So where btrfs has such copies, a far
// copy's new store is left as it is, and takes more room.
void keep_self_repair(const Path& folder);

// Replaces each store in that folder that was made otherwise by a copy. Nobody may have them open.
// If that cannot be done it warns, and they stay as they are.
void make_extents_whole(const Path& folder);

}  // namespace understudy::volume
