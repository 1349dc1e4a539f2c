#include "base/btrfs.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>

namespace understudy {
namespace {

struct Subvolume {
  Path system;  // In /sys.
  uint64_t id = 0;
};

std::optional<Subvolume> subvolume_of(const Path& folder) {
  const Fd file(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args system{};
  btrfs_ioctl_ino_lookup_args top{};
  top.objectid = BTRFS_FIRST_FREE_OBJECTID;
  if (::ioctl(file.get(), BTRFS_IOC_FS_INFO, &system) != 0 ||
      ::ioctl(file.get(), BTRFS_IOC_INO_LOOKUP, &top) != 0) {
    return std::nullopt;
  }
  std::string uuid = fmt::format("{:02x}", fmt::join(system.fsid, ""));
  for (const size_t dash : {8, 13, 18, 23}) uuid.insert(dash, "-");
  return Subvolume{Path("/sys/fs/btrfs") / uuid, top.treeid};
}

}  // namespace

std::vector<Path> btrfs_devices(const Path& folder) {
  const std::optional<Subvolume> subvolume = subvolume_of(folder);
  if (!subvolume) return {};
  std::error_code hidden;
  return {std::filesystem::directory_iterator(subvolume->system / "devices", hidden), {}};
}

std::optional<uint64_t> room_under_btrfs_limit(const Path& folder) {
  const std::optional<Subvolume> subvolume = subvolume_of(folder);
  if (!subvolume) return std::nullopt;
  const auto figure = [&](const std::string& name) {
    uint64_t bytes = 0;
    std::ifstream(subvolume->system / fmt::format("qgroups/0_{}/{}", subvolume->id, name)) >> bytes;
    return bytes;
  };
  std::optional<uint64_t> room;
  for (const std::string kind : {"referenced", "exclusive"}) {
    const uint64_t limit = figure("max_" + kind);
    if (limit == 0) continue;
    // Until the next commit, what has been written counts only as reserved.
    const uint64_t used = figure("rsv_data") + figure("rsv_meta_pertrans") +
                          figure("rsv_meta_prealloc") + figure(kind);
    room = std::min(room.value_or(limit), limit - std::min(limit, used));
  }
  return room;
}

}  // namespace understudy
