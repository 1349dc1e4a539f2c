#include "view/covers.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include "base/paths.h"
#include "base/report.h"
#include "view/aside.h"

namespace understudy::view {
namespace {

using Problems = std::vector<std::string>;

constexpr Duration kMoveRetryInterval = 60s;

// Whoever may write above the folder could otherwise lead root's mounts anywhere.
Fd open_point(const Path& point) {
  open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  return Fd(must(syscall(SYS_openat2, AT_FDCWD, point.c_str(), &how, sizeof how), "cannot open {}",
                 point.string()));
}

std::string path_to(const Fd& fd) {
  return fmt::format("/proc/self/fd/{}", fd.get());
}

// Asks nothing of a view.
uint64_t mount_of(const Fd& folder) {
  struct statx status {};
  must(statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status),
       "cannot inspect a mount");
  return status.stx_mnt_id;
}

// A path names whichever mount is on top, and that may be the operator's disk.
void detach(const Path& point, uint64_t mount) {
  const Fd top = open_point(point);
  if (mount_of(top) != mount) {
    throw Error("another file system hides the cover on {}; unmount that", point.string());
  }
  must(umount2(path_to(top).c_str(), MNT_DETACH), "cannot unmount {}", point.string());
}

// With all that is mounted below it. It is mounted nowhere, and lasts while it is open.
Fd copy_mounts(const Fd& folder, const Path& name, mount_attr wanted) {
  Fd copy(must(open_tree(folder.get(), "",
                         OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE),
               "cannot bind {}", name.string()));
  must(mount_setattr(copy.get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &wanted, sizeof wanted),
       "cannot bind {}", name.string());
  return copy;
}

Fd open_for_moving(const Path& place) {
  return copy_mounts(open_file(place, O_PATH), place, {.attr_clr = MOUNT_ATTR_RDONLY});
}

void attempt(Problems& problems, const Path& folder, const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    problems.push_back(fmt::format("{}: {}", folder.string(), error.what()));
  }
}

void remove_stray_originals() {
  for (const Path& place : list_stray_originals()) {
    try {
      put_back(open_for_moving(place), place);
    } catch (const Error& error) {
      report_warning("{}", error.what());
    }
    must(umount2(place.c_str(), MNT_DETACH), "cannot unmount {}", place.string());
    rmdir(place.c_str());
  }
}

void refuse_link_of_user(const Path& link) {
  struct stat status {};
  if (lstat(link.c_str(), &status) == 0 && status.st_uid == 0) return;
  throw Error("the symbolic link {} is not root's", link.string());
}

void create_closed_folders(const Path& folder, mode_t mode = S_IRWXU) {
  if (exists(folder)) return;
  create_closed_folders(folder.parent_path(), kPlaceholderMode & ALLPERMS);
  must(mkdir(folder.c_str(), mode), "cannot create {}", folder.string());
}

// The copy is private, or the guard would be passed on to it.
void bind_original(const Path& point, const Fd& folder) {
  const Path place = place_for_original(point);
  std::filesystem::create_directory(place);
  const Fd copy =
      copy_mounts(folder, point, {.attr_set = MOUNT_ATTR_RDONLY, .propagation = MS_PRIVATE});
  must(move_mount(copy.get(), "", AT_FDCWD, place.c_str(), MOVE_MOUNT_F_EMPTY_PATH),
       "cannot mount on {}", place.string());
}

std::string source_of(const Cover& cover) {
  return fmt::format("{}:{}", cover.replica, cover.folder.string());
}

// libfuse would not mount on a guard, nor without following links.
Fd mount_fuse(const Cover& cover, const Fd& point, const char* type) {
  Fd device = open_file("/dev/fuse", O_RDWR);
  const std::string options = fmt::format(
      "fd={},rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other", device.get());
  must(mount(source_of(cover).c_str(), path_to(point).c_str(), type,
             MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()),
       "cannot mount on {}", cover.point.string());
  return device;
}

Path spare_point() {
  Path point = Path(kOriginalsFolder).replace_filename("guard");
  std::filesystem::create_directory(point);
  return point;
}

// The folder in /proc of a process that has ended fails every call but `stat`, even for root.
void mount_plain_guard(const Cover& cover, const Fd& point) {
  const Path proc = spare_point();
  must(mount(source_of(cover).c_str(), proc.c_str(), kPlainGuardType,
             MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr),
       "cannot mount on {}", proc.string());
  const pid_t child = fork();
  if (child == 0) _exit(0);
  const Path zombie = proc / std::to_string(child);
  const int error =
      mount(zombie.c_str(), path_to(point).c_str(), nullptr, MS_BIND, nullptr) == 0 ? 0 : errno;
  if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  umount2(proc.c_str(), MNT_DETACH);
  if (error != 0) throw SystemError(error, "cannot mount on " + cover.point.string());
}

void mount_guard(const Cover& cover) {
  const Fd point = open_point(cover.point);
  Fd device;
  try {
    device = mount_fuse(cover, point, kGuardType);
  } catch (const SystemError&) {
    return mount_plain_guard(cover, point);  // The view then fails too, and says why.
  }
  // The kernel remembers what it is told once, and fails all else when the session has ended.
  const Session session(nullptr, std::move(device));
  struct statx status {};
  must(statx(open_point(cover.point).get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME,
             &status),
       "cannot inspect the guard on {}", cover.point.string());
}

// Throws, and leaves it, unless the host can now mount FUSE.
void replace_plain_guard(const Cover& cover) {
  const Path trial = spare_point();
  mount_fuse(cover, open_file(trial, O_PATH), "fuse");
  umount2(trial.c_str(), MNT_DETACH);
  detach(cover.point, cover.guard);
  mount_guard(cover);
}

// Several replicas of one host may want the same folder.
Fd lock_covers() {
  std::filesystem::create_directories(kOriginalsFolder);
  std::filesystem::permissions(kOriginalsFolder, std::filesystem::perms::owner_all);
  Fd lock = open_file(kOriginalsFolder, O_RDONLY | O_DIRECTORY);
  must(flock(lock.get(), LOCK_EX), "cannot lock {}", kOriginalsFolder);
  return lock;
}

// The kernel takes away most copies of a mount along with it, so the list is made afresh each time.
// A later cover may hide an earlier one.
void remove_each(const std::function<bool(const Cover&)>& is_unwanted, Problems& problems) {
  for (;;) {
    remove_stray_originals();
    const std::vector<Cover> covers = list_covers();
    const auto cover = std::find_if(covers.rbegin(), covers.rend(), is_unwanted);
    if (cover == covers.rend()) return;
    if (cover->has_original) {
      attempt(problems, cover->folder,
              [&] { put_back(open_for_moving(place_for_original(cover->point)), cover->point); });
    }
    if (cover->has_view) detach(cover->point, cover->view);
    detach(cover->point, cover->guard);
    report_info("{} is no longer covered", cover->point.string());
  }
}

}  // namespace

bool is_served(const Cover& cover) try {
  const Fd top = open_point(cover.point);
  struct statfs status {};
  return cover.has_view && mount_of(top) == cover.view && fstatfs(top.get(), &status) == 0;
} catch (const SystemError&) {
  return false;
}

std::vector<std::string> remove_covers(const std::string& replica) {
  if (list_covers().empty() && list_stray_originals().empty()) return {};
  const Fd lock = lock_covers();
  Problems problems;
  remove_each([&](const Cover& cover) { return replica.empty() || cover.replica == replica; },
              problems);
  return problems;
}

void put_scratch_over_covers() {
  must(unshare(CLONE_NEWNS), "cannot make a mount namespace, which takes root's rights");
  // A cover service that restarts must not mount its view on top.
  must(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot make mounts private");
  std::set<Path> points;
  for (const Cover& cover : list_covers()) points.insert(cover.point);
  for (Path outer; const Path& point : points) {
    if (!outer.empty() && is_within(point, outer)) continue;
    outer = point;
    must(mount("scratch", path_to(open_point(point)).c_str(), "tmpfs", 0, "mode=755"),
         "cannot mount on {}", point.string());
  }
}

std::vector<std::string> put_back_uncovered(const std::set<Path>& folders) {
  if (folders.empty()) return {};
  const Fd lock = lock_covers();
  Problems problems;
  for (const Path& folder : folders) {
    attempt(problems, folder, [&] {
      const Uncovered place = beneath_covers(folder);
      if (place.location != place.name || !is_directory(place.name)) return;
      put_back(open_point(place.name), place.name);
    });
  }
  return problems;
}

Covers::~Covers() try {
  for (const Cover& cover : list_covers()) {
    if (owns(cover) && cover.has_view) detach(cover.point, cover.view);
  }
} catch (const Error& error) {
  report_warning("{}", error.what());
  return;
}

std::set<Path> Covers::covered() const {
  std::set<Path> folders;
  for (const Cover& cover : list_covers()) {
    if (owns(cover)) folders.insert(cover.folder);
  }
  return folders;
}

std::vector<std::string> Covers::arrange(const std::set<Path>& folders,
                                         const std::set<Path>& guard_only) {
  const Fd lock = lock_covers();
  Problems problems;
  for (const Path& folder : covered()) {
    attempt(problems, folder, [&] {
      remove_each(
          [&](const Cover& cover) {
            return owns(cover) && cover.folder == folder &&
                   (!folders.contains(folder) || !cover.has_original);
          },
          problems);
    });
  }
  std::erase_if(shown_, [&](const auto& each) {
    return !folders.contains(each.first) || guard_only.contains(each.first) ||
           each.second.session->has_ended();
  });
  for (const Path& folder : folders) {
    attempt(problems, folder, [&] {
      if (!find(folder)) guard(folder);
      const Cover cover = find(folder).value();
      if (cover.has_view && shown_.contains(folder)) return;
      if (cover.has_view) detach(cover.point, cover.view);
      if (!guard_only.contains(folder)) show(cover);
    });
  }
  attempt(problems, kOriginalsFolder, remove_stray_originals);
  return problems;
}

std::string Covers::keep_aside(const Path& folder, bool is_wanted) {
  if (const auto moved = moved_.find(folder); moved != moved_.end()) {
    const auto& [is_aside, at, problem] = moved->second;
    const bool is_due = !problem.empty() && Clock::now() - at > kMoveRetryInterval;
    if (is_aside == is_wanted && !is_due) return problem;
  }
  const Fd lock = lock_covers();
  const std::optional<Cover> cover = find(folder);
  if (!cover) return "";
  Moved& moved = moved_[folder] = {is_wanted, Clock::now()};
  try {
    const Fd original = open_for_moving(place_for_original(cover->point));
    (is_wanted ? set_aside : put_back)(original, cover->point);
    if (is_wanted) moved.problem = describe_unmovable(cover->point);
  } catch (const Error& error) {
    moved.problem = fmt::format(
        "{}{}", error.what(),
        is_wanted ? ". A snapshot of this disk would show stale files as current ones" : "");
  }
  return moved.problem;
}

std::optional<Cover> Covers::find(const Path& folder) const {
  for (const Cover& cover : list_covers()) {
    if (owns(cover) && cover.folder == folder && cover.has_original) return cover;
  }
  return std::nullopt;
}

void Covers::guard(const Path& folder) {
  moved_.erase(folder);
  remove_stray_originals();
  const Uncovered place = beneath_covers(folder, refuse_link_of_user);
  for (const Cover& other : list_covers()) {
    if (!is_within(place.location, place_for_original(other.point))) continue;
    throw Error("it is covered already, for replica \"{}\"", other.replica);
  }
  const Cover cover{replica_, folder, place.name};
  create_closed_folders(cover.point);
  bind_original(cover.point, open_point(cover.point));
  mount_guard(cover);
}

void Covers::show(const Cover& cover) {
  if (cover.is_plain) replace_plain_guard(cover);
  shown_.erase(cover.folder);
  Shown shown{make_present_(cover.folder)};
  shown.session = std::make_unique<Session>(
      shown.present.get(), mount_fuse(cover, open_point(cover.point), kViewType),
      cover.point == tidy(cover.folder) ? Gates::kForALink : Gates::kNever);
  shown_.emplace(cover.folder, std::move(shown));
  report_info("{} shows the group's files", cover.folder.string());
}

}  // namespace understudy::view
