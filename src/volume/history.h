// The volume's snapshots, and the schedules that take them. The file system keeps it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "volume/inode.h"

namespace understudy::volume {

using SnapshotNumber = uint32_t;
// A schedule is known by its seconds between snapshots.
using Interval = int64_t;
inline constexpr Interval kByCommand = 0;

struct Snapshot {
  bool is_dropped() const { return keepers.empty(); }

  std::string name;            // Its time, as Samba's shadow_copy2 reads it.
  std::set<Inode> tops;        // The directories that show it.
  std::set<Interval> keepers;  // With none, it has only its held inodes, and ends with them.
  Inode versions = 0;          // The first of those that no later snapshot sees.
};

struct History {
  static constexpr size_t kMostSnapshots = 1024;

  struct Schedule {
    uint32_t keep = 0;
    int64_t period = 0;  // The last one that had its snapshot, counted from 1970.
  };

  bool is_used() const { return next != 0 || pooled != 0 || !schedules.empty(); }
  // That of an inode of the past.
  std::optional<SnapshotNumber> snapshot_of(Inode inode) const;
  // These two leave out the dropped ones. The oldest comes first.
  std::vector<SnapshotNumber> kept_by(std::optional<Interval> keeper = {}) const;
  std::optional<SnapshotNumber> named(std::string_view name) const;
  // The last of those with a number in [first, end), but for the dropped ones.
  std::optional<SnapshotNumber> last_within(SnapshotNumber first, SnapshotNumber end) const;
  SnapshotNumber add(std::set<Inode> tops, std::set<Interval> keepers, FileTime now);

  SnapshotNumber next = 0;
  std::map<SnapshotNumber, Snapshot> snapshots;
  std::map<Interval, Schedule> schedules;
  FileTime changed;
  std::vector<Inode> unsorted;  // The lists of versions of the snapshots that have gone.
  uint64_t blocks = 0;          // That versions hold.
  uint64_t pooled = 0;          // The last number that was used in the pool.
};

std::string snapshot_name(int64_t second);
// A refusal that passes. That second's name follows.
inline constexpr std::string_view kSecondIsUsed =
    "each second can have one snapshot: try again after ";
std::string describe_missing_snapshot(std::string_view name);

// What is added to an inode's number to name it in that snapshot.
constexpr Inode tag_for(SnapshotNumber number) {
  return (number % ((kListTag >> kTagShift) - 1) + 1) << kTagShift;
}

}  // namespace understudy::volume
