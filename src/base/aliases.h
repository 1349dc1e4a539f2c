// Through bind mounts, what lies in a folder may have names outside it.
#pragma once

#include <optional>

#include "base/mount_table.h"

namespace understudy {

struct Alias {
  Path name;
  bool is_read_only = false;
};

// The mounts as they would be without covers. Paths have no symbolic links.
class Disks {
 public:
  Disks();

  const std::vector<Mount>& mounts() const { return mounts_; }
  // In a chroot, the table may lack the root's.
  Mount holding(const Path& name) const;
  std::vector<Path> points_below(const Path& top) const;
  // Its own among them, and also those that a later mount hides.
  std::vector<Alias> names_of(const Path& name) const;
  // Whether what lies at `name`, below `top`, also has a place outside that folder.
  bool is_also_outside(const Path& name, const Path& top) const;
  // A mount point outside the folder, which shows something from inside it.
  std::optional<Path> part_mounted_outside(const Path& top) const;

 private:
  std::vector<Mount> mounts_;
};

// Whether `file` lies in one of the folders, or in a covered one, or in a view. `name` is the one
// that it was opened by, and has no symbolic links. The links to the folders are followed only
// when the folders or the mounts have changed. Otherwise no file system is asked.
bool is_in_data_by_any_name(const Fd& file, const Path& name,
                            const std::vector<std::string>& folders);
// The same, but covers and views do not count.
bool is_within_by_any_name(const Fd& file, const Path& name, const std::vector<Path>& places);

// If `name` is the point of a bind mount, the folders above what that shows, by each of their
// names.
std::vector<Path> folders_above_source(const Fd& file, const Path& name);

}  // namespace understudy
