#include "base/aliases.h"

#include <fcntl.h>

#include <algorithm>
#include <mutex>

#include "base/mount_table.h"
#include "base/originals.h"
#include "base/paths.h"

namespace understudy {
namespace {

// In a file system, whatever is mounted of that.
struct Spot {
  Spot(const Mount& mount, const Path& name)
      : device(mount.device), path(tidy(mount.root / name.lexically_relative(mount.point))) {}

  std::string device;
  Path path;
};

class Aliases {
 public:
  bool is_in_data(uint64_t mount_id, const Path& name, const std::vector<std::string>& folders) {
    const std::lock_guard lock(mutex_);
    if (watch_.has_changed() || folders_ != folders) work_out(folders);
    const auto mount = std::ranges::find(mounts_, mount_id, &Mount::id);
    if (mount == mounts_.end() || !is_within(name, mount->point)) return false;
    if (is_of_a_cover(*mount)) return true;
    const auto is_on_it = [&](const Spot& spot) { return spot.device == mount->device; };
    if (std::ranges::none_of(spots_, is_on_it)) return false;
    const Spot own(*mount, name);
    return std::ranges::any_of(
        spots_, [&](const Spot& spot) { return is_on_it(spot) && is_within(own.path, spot.path); });
  }

 private:
  void work_out(const std::vector<std::string>& folders) {
    folders_.reset();
    mounts_ = list_mounts();
    std::vector<Mount> disks = mounts_;
    std::erase_if(disks, is_of_a_cover);
    std::vector<Path> names(folders.begin(), folders.end());
    for (const Cover& cover : list_covers()) names.push_back(cover.point);
    spots_.clear();
    for (const Path& name : names) {
      if (const Mount* mount = mount_holding(disks, tidy(name))) spots_.emplace_back(*mount, name);
    }
    folders_ = folders;
  }

  std::mutex mutex_;
  MountWatch watch_;
  std::optional<std::vector<std::string>> folders_;
  std::vector<Mount> mounts_;
  std::vector<Spot> spots_;
};

}  // namespace

bool is_in_data_by_any_name(const Fd& file, const Path& name,
                            const std::vector<std::string>& folders) {
  struct statx status {};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
  static Aliases aliases;
  return aliases.is_in_data(status.stx_mnt_id, name, folders);
}

}  // namespace understudy
