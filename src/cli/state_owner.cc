#include "cli/state_owner.h"

#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <future>

#include "base/error.h"
#include "config/config.h"

namespace understudy::cli {
namespace {

struct stat status_of(const Path& state) {
  struct stat folder {};
  must(stat(state.c_str(), &folder), "cannot find the state folder {}", state.string());
  if (!S_ISDIR(folder.st_mode)) throw Error("{} is not a folder", state.string());
  return folder;
}

// The C library's calls would change every thread.
void change_thread_to(const struct stat& folder) {
  ServerSpec owner;
  config::resolve_user({.server = {.user = std::to_string(folder.st_uid)}}, owner);
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  constexpr uint32_t kRead = CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  std::array<__user_cap_data_struct, 2> kept{{{kRead, kRead, kRead}}};
  if (syscall(SYS_setgroups, owner.groups.size(), owner.groups.data()) != 0 ||
      syscall(SYS_setgid, folder.st_gid) != 0 || prctl(PR_SET_KEEPCAPS, 1) != 0 ||
      syscall(SYS_setuid, folder.st_uid) != 0 || syscall(SYS_capset, &header, kept.data()) != 0) {
    throw SystemError(errno, "cannot become the state folder's owner");
  }
}

}  // namespace

void become_owner_of(const Path& state) {
  const struct stat folder = status_of(state);
  if (folder.st_uid == geteuid()) return;
  if (geteuid() != 0) throw Error("{} belongs to another user: use sudo", state.string());
  change_thread_to(folder);
  must(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_DAC_READ_SEARCH, 0, 0),
       "cannot pass on the right to read");
}

void work_as_owner_of(const Path& state, const Path& place,
                      const std::function<void(const Path&)>& work) {
  const struct stat folder = status_of(state);
  create_directory(place);
  if (geteuid() != 0 || folder.st_uid == 0) return work(place);
  must(chown(place.c_str(), folder.st_uid, folder.st_gid),
       "cannot give {} to the state folder's owner; use a file system that keeps owners, or run "
       "this as that user",
       place.string());
  std::async(std::launch::async, [&] {
    // The folders above it are closed to the owner.
    must(unshare(CLONE_FS), "unshare");
    std::filesystem::current_path(place);
    change_thread_to(folder);
    work("/proc/thread-self/cwd");
  }).get();
}

}  // namespace understudy::cli
