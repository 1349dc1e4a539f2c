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

  bool is_shown_by(const Mount& mount) const {
    return mount.device == device && is_within(path, mount.root);
  }

  std::string device;
  Path path;
};

class Aliases {
 public:
  explicit Aliases(bool with_covers) : with_covers_(with_covers) {}

  bool lead_into(const Fd& file, const Path& name, const std::vector<std::string>& folders) {
    struct statx status {};
    statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
    const std::lock_guard lock(mutex_);
    if (watch_.has_changed() || folders_ != folders) work_out(folders);
    const auto mount = std::ranges::find(mounts_, status.stx_mnt_id, &Mount::id);
    if (mount == mounts_.end() || !is_within(name, mount->point)) return false;
    if (is_of_a_cover(*mount)) return with_covers_;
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
    const Disks disks;
    std::vector<Path> names;
    std::ranges::transform(folders, std::back_inserter(names), place_of);
    for (const Cover& cover : with_covers_ ? list_covers() : std::vector<Cover>())
      names.push_back(cover.point);
    spots_.clear();
    for (const Path& name : names) {
      if (const Mount* mount = mount_holding(disks.mounts(), tidy(name)))
        spots_.emplace_back(*mount, name);
    }
    folders_ = folders;
  }

  const bool with_covers_;
  std::mutex mutex_;
  MountWatch watch_;
  std::optional<std::vector<std::string>> folders_;
  std::vector<Mount> mounts_;
  std::vector<Spot> spots_;
};

bool is_whole(const Mount& mount) {
  return mount.root == "/" || mount.options.ends_with(",subvol=" + mount.root.string());
}

}  // namespace

Disks::Disks() : mounts_(list_mounts()) {
  std::erase_if(mounts_, is_of_a_cover);
}

Mount Disks::holding(const Path& name) const {
  const Mount* listed = mount_holding(mounts_, name);
  return listed != nullptr ? *listed : Mount{.root = "/", .point = "/"};
}

std::vector<Path> Disks::points_below(const Path& top) const {
  std::vector<Path> points;
  for (const Mount& mount : mounts_) {
    if (mount.point != top && is_within(mount.point, top)) points.push_back(mount.point);
  }
  return points;
}

std::vector<Alias> Disks::names_of(const Path& name) const {
  const Mount own = holding(name);
  const Spot spot(own, name);
  std::vector<Alias> names{{name, own.is_read_only}};
  for (const Mount& mount : mounts_) {
    if (mount.id == own.id || !spot.is_shown_by(mount)) continue;
    names.push_back(
        {tidy(mount.point / spot.path.lexically_relative(mount.root)), mount.is_read_only});
  }
  return names;
}

bool Disks::is_also_outside(const Path& name, const Path& top) const {
  const std::vector<Alias> tops = names_of(top);
  const auto is_inside = [&](const Alias& alias) {
    return std::ranges::any_of(tops,
                               [&](const Alias& each) { return is_within(alias.name, each.name); });
  };
  // The rest of a file system may be mounted in another namespace, such as a container's host's.
  const auto accounts_for_it = [&, spot = Spot(holding(name), name)](const Mount& mount) {
    return spot.is_shown_by(mount) && (is_whole(mount) || is_within(top, mount.point));
  };
  return !std::ranges::all_of(names_of(name), is_inside) ||
         (!accounts_for_it(holding(name)) && std::ranges::none_of(mounts_, accounts_for_it));
}

std::optional<Path> Disks::part_mounted_outside(const Path& top) const {
  const Spot spot(holding(top), top);
  const std::vector<Alias> tops = names_of(top);
  for (const Mount& mount : mounts_) {
    if (mount.device != spot.device || !is_within(mount.root, spot.path)) continue;
    const auto holds_it = [&](const Alias& each) { return is_within(mount.point, each.name); };
    if (!is_within(mount.point, kOriginalsFolder) && std::ranges::none_of(tops, holds_it))
      return mount.point;
  }
  return std::nullopt;
}

bool is_in_data_by_any_name(const Fd& file, const Path& name,
                            const std::vector<std::string>& folders) {
  static Aliases aliases(true);
  return aliases.lead_into(file, name, folders);
}

bool is_within_by_any_name(const Fd& file, const Path& name, const std::vector<Path>& places) {
  static Aliases aliases(false);
  return aliases.lead_into(file, name, {places.begin(), places.end()});
}

std::vector<Path> folders_above_source(const Fd& file, const Path& name) {
  struct statx status {};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return {};
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  static MountWatch watch;
  static std::optional<Disks> disks;
  if (watch.has_changed()) disks.reset();
  if (!disks) disks.emplace();
  const auto own = std::ranges::find(disks->mounts(), status.stx_mnt_id, &Mount::id);
  if (own == disks->mounts().end() || own->point != name) return {};
  std::vector<Path> folders;
  for (const Mount& other : disks->mounts()) {
    if (!Spot(*own, name).is_shown_by(other)) continue;
    for (Path above = own->root; above != other.root && above.has_relative_path();) {
      above = above.parent_path();
      const Path folder = tidy(other.point / above.lexically_relative(other.root));
      if (disks->holding(folder).id == other.id) folders.push_back(folder);
    }
  }
  return folders;
}

}  // namespace understudy
