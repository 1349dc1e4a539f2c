#include "base/originals.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>

#include "base/error.h"
#include "base/hash.h"
#include "base/paths.h"
#include "base/set_aside.h"

namespace understudy {
namespace {

constexpr int kMostLinks = 40;

const Mount* mounted_on(const Mount& below, const std::vector<Mount>& mounts) {
  const auto found = std::ranges::find_if(mounts, [&](const Mount& each) {
    return each.parent == below.id && each.point == below.point;
  });
  return found != mounts.end() ? &*found : nullptr;
}

// By another file system than a cover's, at its own point or above.
bool is_hidden(const Mount& mount, const std::vector<Mount>& mounts) {
  for (const Mount* above = &mount; (above = mounted_on(*above, mounts)) != nullptr;) {
    if (!is_of_a_cover(*above)) return true;
  }
  for (const Mount* step = &mount; step->point != "/";) {
    const auto hides_it = [&](const Mount& other) {
      return other.parent == step->parent && other.id != step->id && other.point != "/" &&
             is_within(step->point, other.point) && !is_of_a_cover(other);
    };
    if (std::ranges::any_of(mounts, hides_it)) return true;
    const auto parent = std::ranges::find(mounts, step->parent, &Mount::id);
    if (parent == mounts.end()) break;
    step = &*parent;
  }
  return false;
}

Cover cover_at(const Mount& guard, const std::vector<Mount>& mounts) {
  const size_t colon = guard.source.find(':');
  Cover cover{guard.source.substr(0, colon), guard.source.substr(colon + 1), guard.point, guard.id};
  const Mount* above = mounted_on(guard, mounts);
  if (above != nullptr && above->type == kViewType && above->source == guard.source) {
    cover.view = above->id;
    cover.has_view = true;
  }
  cover.is_plain = guard.type == kPlainGuardType;
  cover.has_original =
      std::ranges::count(mounts, place_for_original(guard.point), &Mount::point) > 0;
  return cover;
}

std::vector<Cover> covers_among(const std::vector<Mount>& mounts) {
  std::vector<Cover> covers;
  std::map<std::string, size_t> by_device;
  for (const Mount& mount : mounts) {
    if (mount.type == kViewType || !is_of_a_cover(mount) || is_hidden(mount, mounts)) continue;
    const Cover copy = cover_at(mount, mounts);
    const auto [known, is_new] = by_device.try_emplace(mount.device, covers.size());
    if (is_new) covers.push_back(copy);
    if (copy.has_original && !covers[known->second].has_original) covers[known->second] = copy;
  }
  return covers;
}

// What lies under each name of each cover. Every step of a path asks, so it is worked out again
// only when the kernel says that the mounts have changed.
class Names {
 public:
  std::optional<Path> original_of(const Path& name) {
    const std::lock_guard lock(mutex_);
    if (watch_.has_changed()) originals_.reset();
    if (!originals_) originals_ = work_out(list_mounts());
    const auto found = originals_->find(name);
    return found != originals_->end() ? std::optional(found->second) : std::nullopt;
  }

 private:
  static std::map<Path, Path> work_out(const std::vector<Mount>& mounts) {
    std::map<Path, Path> originals;
    for (const Cover& cover : covers_among(mounts)) {
      if (!cover.has_original) continue;
      const std::string& source = std::ranges::find(mounts, cover.guard, &Mount::id)->source;
      for (const Mount& mount : mounts) {
        if (mount.source != source || !is_of_a_cover(mount) || is_hidden(mount, mounts)) continue;
        const Path part = cover.is_plain ? Path() : mount.root.relative_path();
        originals[mount.point] = tidy(place_for_original(cover.point) / part);
      }
    }
    return originals;
  }

  std::mutex mutex_;
  MountWatch watch_;
  std::optional<std::map<Path, Path>> originals_;
};

// Asks nothing of a view.
bool is_same_folder(const Path& one, const Path& other) {
  const auto identify = [](const Path& path) {
    struct statx status {};
    statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, STATX_INO, &status);
    return std::tuple(status.stx_dev_major, status.stx_dev_minor, status.stx_ino);
  };
  const auto identity = identify(one);
  return std::get<2>(identity) != 0 && identity == identify(other);
}

}  // namespace

// Its source is "REPLICA:FOLDER". Any user may mount a file system of that type, but not as root's.
// An original may hold copies of the covers below it, which cover nothing.
bool is_of_a_cover(const Mount& mount) {
  const bool is_roots_fuse = (mount.type == kGuardType || mount.type == kViewType) &&
                             mount.options.find(",user_id=0,") != std::string::npos;
  return (is_roots_fuse || (mount.type == kPlainGuardType && mount.root != "/")) &&
         mount.source.find(':') != std::string::npos && !is_within(mount.point, kOriginalsFolder);
}

std::vector<Cover> list_covers() {
  return covers_among(list_mounts());
}

std::vector<Path> list_stray_originals() {
  const std::vector<Mount> mounts = list_mounts();
  std::vector<Path> places;
  for (const Mount& mount : mounts) {
    if (mount.point.parent_path() == kOriginalsFolder) places.push_back(mount.point);
  }
  for (const Cover& cover : covers_among(mounts))
    std::erase(places, place_for_original(cover.point));
  return places;
}

Path place_for_original(const Path& folder) {
  return fmt::format("{}/{:016x}", kOriginalsFolder, hash_of(bytes_of(folder.native())));
}

std::optional<Path> original_of(const Path& folder) {
  if (faccessat(AT_FDCWD, kOriginalsFolder, X_OK, AT_EACCESS) != 0) return std::nullopt;
  // The guard may be about to arrive. An original that the folder no longer is, and that no guard
  // hides, is left over from a cover that failed.
  if (Path place = place_for_original(folder); is_same_folder(place, folder)) return place;
  static Names names;
  return names.original_of(folder);
}

bool is_part_of_an_original(const Uncovered& place) {
  return place.location != place.name && place.location.parent_path() != kOriginalsFolder;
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
    const Path location =
        original_of(whole).value_or(child_despite_aside(trail.back().location, name));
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

Path place_of(const Path& folder) try {
  return beneath_covers(folder).name;
} catch (const SystemError&) {
  return folder;  // A loop of links leads nowhere else.
}

}  // namespace understudy
