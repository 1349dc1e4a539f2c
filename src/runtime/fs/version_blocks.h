// Counts the blocks that only old versions have, which are off the server's account. One that a
// version shares with a clone or a snapshot stays on it, for as long as they have it too.
#pragma once

#include <boost/icl/interval_map.hpp>
#include <map>

#include "runtime/fs/store.h"

namespace understudy::runtime::fs {

class VersionBlocks {
 public:
  struct Sums {
    uint64_t own = 0;
    uint64_t rescued = 0;  // Among those.
    uint64_t shared = 0;
    uint64_t in_snapshots = 0;  // Among those, but none of a version that clones may share.
  };

  // With its index.
  static uint64_t all_of(Inode file);

  const Sums& sums() const { return sums_; }
  bool is_unnamed_version(Inode inode) const {
    return versions_.contains(inode) && !versions_.at(inode).is_rescued;
  }
  // If `shared` has not been counted, that is done in the background.
  void add(Inode version, std::optional<uint64_t> shared);
  void note_rescued(Inode version);
  // Returns how many it shared.
  uint64_t remove(Inode version);

  // Blocks that were shared may have become the versions' alone. These find that out, in the
  // background.
  void count_anew();
  bool may_free_room() const;
  void end_entry();

  void fields(Writer& writer);
  void fields(Reader& reader);

 private:
  struct Counted {
    uint64_t own = 0;
    uint64_t shared = 0;
    bool has_clones = false;
    bool is_rescued = false;
  };

  struct Count {
    uint64_t offset = 0;
    uint64_t shared = 0;
    uint64_t claimed = 0;  // Among those: only versions have them, and it was the last one counted.
  };

  void set(Inode version, std::optional<Counted> counted);
  void tally(const Counted& counted, int sign);
  void set_count(Inode version, const Count& count);
  uint64_t claim(Inode version, uint64_t start, uint64_t end);
  void count_some();

  std::map<Inode, Counted> versions_;
  std::map<Inode, Count> uncounted_;
  // While some are uncounted: how many links the others have to each of the pool's blocks.
  boost::icl::interval_map<uint64_t, uint32_t> links_;
  FileTime counted_for_;  // The snapshots' last change, at the last count.
  Sums sums_;             // Only tally() changes them.
};

}  // namespace understudy::runtime::fs
