// Which inodes the latest entries have changed. With that, a view can go on with a checkpoint that
// is behind only in what nobody is looking at.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/position.h"
#include "volume/inode.h"

namespace understudy::replica {

class RecentChanges {
 public:
  static constexpr size_t kMost = 8192;

  // If it names none, any may have changed, and the entry may be an earlier one than the last.
  void note(Index entry, std::span<const volume::Inode> inodes) {
    if (inodes.empty()) {
      changes_.clear();
      known_after_ = entry;
    }
    for (const volume::Inode inode : inodes) changes_.push_back({entry, inode});
    for (; changes_.size() > kMost; changes_.pop_front()) known_after_ = changes_.front().entry;
  }

  Index last() const { return changes_.empty() ? known_after_ : changes_.back().entry; }

  // Nothing if that is no longer known.
  std::optional<std::vector<volume::Inode>> after(Index entry) const {
    if (entry < known_after_) return std::nullopt;
    std::vector<volume::Inode> inodes;
    for (auto each = changes_.rbegin(); each != changes_.rend() && each->entry > entry; ++each) {
      inodes.push_back(each->inode);
    }
    return inodes;
  }

 private:
  struct Change {
    Index entry = 0;
    volume::Inode inode = 0;
  };

  std::deque<Change> changes_;
  Index known_after_ = 0;
};

}  // namespace understudy::replica
