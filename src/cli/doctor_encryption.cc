#include "cli/doctor_encryption.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "base/btrfs.h"
#include "base/mount_table.h"

namespace understudy::cli {
namespace {

// `device` is its folder in /sys. An array or a logical volume is encrypted if all its parts are.
bool is_encrypted(const Path& device) {
  if (exists(device / "dm/uuid")) {
    const Bytes uuid = read_file(device / "dm/uuid");
    if (text_of(uuid).starts_with("CRYPT-LUKS") || text_of(uuid).starts_with("CRYPT-PLAIN"))
      return true;
  }
  if (exists(device / "partition")) return is_encrypted(device / "..");
  const std::filesystem::directory_iterator parts(device / "slaves");
  return parts != end(parts) && std::ranges::all_of(parts, is_encrypted);
}

}  // namespace

bool is_on_encrypted_disk(const Path& folder) {
  if (const std::vector<Path> devices = btrfs_devices(folder); !devices.empty())
    return std::ranges::all_of(devices, is_encrypted);
  const std::vector<Mount> mounts = list_mounts();
  const Mount* mount = mount_holding(mounts, canonical(folder));
  struct stat source {};
  if (!mount || stat(mount->source.c_str(), &source) != 0 || !S_ISBLK(source.st_mode)) return false;
  const Path device =
      fmt::format("/sys/dev/block/{}:{}", major(source.st_rdev), minor(source.st_rdev));
  return exists(device) && is_encrypted(device);
}

}  // namespace understudy::cli
