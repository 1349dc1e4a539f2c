#include "cli/state_owner.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <future>

#include "base/error.h"
#include "config/config.h"
#include "runtime/driver/program.h"
#include "volume/host_tree.h"

namespace understudy::cli {
namespace {

struct User {
  uid_t uid = 0;
  gid_t gid = 0;
};

// Debian and systemd give it to no account. Other processes of `nobody` could read the runtime's
// memory.
constexpr User kStranger{65533, 65533};

User owner_of(const Path& state) {
  struct stat folder {};
  must(stat(state.c_str(), &folder), "cannot find the state folder {}", state.string());
  if (!S_ISDIR(folder.st_mode)) throw Error("{} is not a folder", state.string());
  return {folder.st_uid, folder.st_gid};
}

// The C library's calls would change every thread.
void change_thread_to(User user) {
  ServerSpec account;
  config::resolve_user({.server = {.user = std::to_string(user.uid)}}, account);
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> rights{};
  must(syscall(SYS_capget, &header, rights.data()), "capget");
  // A container's root may have only the wider one.
  uint32_t read = rights[0].permitted & CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  if (read == 0) read = rights[0].permitted & CAP_TO_MASK(CAP_DAC_OVERRIDE);
  rights = {{{read, read, read}}};
  if (syscall(SYS_setgroups, account.groups.size(), account.groups.data()) != 0 ||
      syscall(SYS_setgid, user.gid) != 0 || prctl(PR_SET_KEEPCAPS, 1) != 0 ||
      syscall(SYS_setuid, user.uid) != 0 || syscall(SYS_capset, &header, rights.data()) != 0) {
    throw SystemError(errno, fmt::format("cannot become user {}", user.uid));
  }
}

void work_as(User user, const Path& place, const Work& work) {
  create_directory(place);
  if (geteuid() != 0) return work(place);
  const int given = chown(place.c_str(), user.uid, user.gid);
  if (given != 0 && errno == EINVAL) return work(place);  // A user namespace has only its "root".
  must(given,
       "cannot give {} to user {}, so that the server does not run as root; use a file system that "
       "keeps owners, or run this as another user",
       place.string(), user.uid);
  volume::walk_host(
      canonical(place),
      [&](const volume::HostItem& item) {
        must(fchownat(item.entry.directory, item.entry.name, user.uid, user.gid,
                      AT_SYMLINK_NOFOLLOW),
             "cannot give {} away", item.entry.name);
      },
      [](const volume::HostItem&) {});
  runtime::installed_program();  // That user may be unable to reach it.
  std::async(std::launch::async, [&] {
    // The folders above it are closed to that user.
    must(unshare(CLONE_FS), "unshare");
    std::filesystem::current_path(place);
    change_thread_to(user);
    work("/proc/thread-self/cwd");
  }).get();
}

}  // namespace

void become_owner_of(const Path& state) {
  const User owner = owner_of(state);
  if (owner.uid == geteuid()) return;
  if (geteuid() != 0) throw Error("{} belongs to another user: use sudo", state.string());
  change_thread_to(owner);
  must(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_DAC_READ_SEARCH, 0, 0),
       "cannot pass on the right to read");
}

void work_as_stranger(const Path& place, const Work& work) {
  work_as(kStranger, place, work);
}

void work_as_owner_of(const Path& state, const Path& place, const Work& work) {
  const User owner = owner_of(state);
  work_as(owner.uid == 0 ? kStranger : owner, place, work);
}

}  // namespace understudy::cli
