#include "base/originals.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace understudy {
namespace {

constexpr int kMostLinks = 40;

}  // namespace

std::vector<Cover> list_covers() {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  if (!table) throw SystemError(errno, "cannot read /proc/self/mounts");
  std::vector<Cover> covers;
  std::vector<char> strings(64 * kKiB);
  for (mntent entry{}; getmntent_r(table.get(), &entry, strings.data(), strings.size());) {
    const std::string_view type = entry.mnt_type;
    const std::string source = entry.mnt_fsname;
    // Any user may mount a file system of that name, but not as root's.
    const bool is_roots = hasmntopt(&entry, "user_id=0") != nullptr;
    const auto known = std::ranges::find(covers, Path(entry.mnt_dir), &Cover::point);
    const size_t colon = source.find(':');
    if (known != covers.end()) {
      known->is_on_top &= type == kViewType && !std::exchange(known->has_view, true);
    } else if (type == kGuardType && is_roots && colon != std::string::npos) {
      covers.push_back({source.substr(0, colon), source.substr(colon + 1), entry.mnt_dir});
    }
  }
  return covers;
}

Path place_for_original(const Path& folder) {
  return fmt::format("{}/{:016x}", kOriginalsFolder, hash_of(bytes_of(folder.native())));
}

std::optional<Path> original_of(const Path& folder) {
  Path place = place_for_original(folder);
  struct statx status {};
  const bool exists = statx(AT_FDCWD, place.c_str(), 0, 0, &status) == 0;
  if (!exists || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return std::nullopt;
  return place;
}

Uncovered beneath_covers(const Path& path, const std::function<void(const Path&)>& on_link) {
  std::vector<Uncovered> trail{{"/", "/"}};
  const Path from_root = absolute(path);
  std::deque<Path> names(from_root.begin(), from_root.end());
  for (int links = 0; !names.empty();) {
    const Path name = std::move(names.front());
    names.pop_front();
    if (name == "/") trail.resize(1);
    if (name == ".." && trail.size() > 1) trail.pop_back();
    if (name.empty() || name == "/" || name == "." || name == "..") continue;
    const Path whole = trail.back().name / name;
    const Path location = original_of(whole).value_or(trail.back().location / name);
    std::error_code no_link;
    const Path target = std::filesystem::read_symlink(location, no_link);
    if (no_link) {
      trail.push_back({whole, location});
      continue;
    }
    if (++links > kMostLinks) throw SystemError(ELOOP, path.string());
    on_link(location);
    names.insert(names.begin(), target.begin(), target.end());
  }
  return trail.back();
}

}  // namespace understudy
