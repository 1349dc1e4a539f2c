#include "shares/agent/guards.h"

#include <fmt/ranges.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <set>

#include "base/error.h"

namespace understudy::shares {
namespace {

struct Rights {
  explicit Rights(const Path& folder) {
    must(stat(folder.c_str(), &status), "cannot inspect {}", folder.string());
    const ssize_t size =
        getxattr(folder.c_str(), "system.posix_acl_access", list.data(), list.size());
    if (size < 0 && errno != ENODATA && errno != ENOTSUP)
      throw SystemError(errno, "cannot read the access list of " + folder.string());
    list.resize(std::max<ssize_t>(size, 0));
  }

  bool lets_all_pass() const {
    constexpr mode_t kSearch = S_IXUSR | S_IXGRP | S_IXOTH;
    return (status.st_mode & kSearch) == kSearch && list.empty();
  }
  bool lets_only_root_write() const {
    return status.st_uid == 0 && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  }
  std::string text() const {
    return fmt::format(
        "owner {}:{}, mode {:04o}{}", status.st_uid, status.st_gid, status.st_mode & ALLPERMS,
        list.empty() ? "" : fmt::format(", access list {:x}", std::hash<std::string>()(list)));
  }

  struct stat status {};
  std::string list = std::string(XATTR_SIZE_MAX, '\0');
};

}  // namespace

Guards guards_of(const Path& files, Protocol protocol) {
  std::set<std::string> barriers;
  for (Path folder = files; folder != "/"; folder = folder.parent_path()) {
    if (const Rights rights(folder); !rights.lets_all_pass()) barriers.insert(rights.text());
    if (protocol == Protocol::kNfs) break;  // Its clients begin at the top's handle.
  }
  const Rights top(files);
  return {fmt::format("{}", fmt::join(barriers, "; ")),
          top.lets_only_root_write() ? "" : top.text()};
}

}  // namespace understudy::shares
