#include "volume/export_attributes.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>

#include "base/error.h"

namespace understudy::volume {
namespace {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

// Access lists of every kind, such as Samba's, and security labels.
bool guards_access(std::string_view name) {
  return name.starts_with("system.") ||
         (name.starts_with("security.") && name != "security.capability");
}

bool is_near(timespec a, timespec b) {
  const __int128 apart = (__int128{a.tv_sec} - b.tv_sec) * 1'000'000'000 + a.tv_nsec - b.tv_nsec;
  return apart > -2'000'000'000 && apart < 2'000'000'000;
}

// Some file systems accept what they do not store, so the outcome is read back.
class Dresser {
 public:
  Dresser(const HostEntry& entry, const Attributes& wanted)
      : entry_(entry), wanted_(wanted), mode_(wanted.mode & ALLPERMS) {}

  // A change of owner would clear capabilities and set-ID bits, and an access list sets the mode.
  Shortfall run(const FileSystem::Xattrs& xattrs) {
    set_owner();
    set_xattrs(xattrs);
    if (!S_ISLNK(wanted_.mode)) set_mode();
    set_times();
    return std::move(shortfall_);
  }

 private:
  void lack(std::string_view what, std::string_view why) {
    shortfall_.lacks.push_back(fmt::format("{} ({})", what, why));
  }

  static const char* why(int result) {
    return result < 0 ? std::strerror(errno) : "the target stores another";
  }

  struct stat status() const {
    struct stat found {};
    must(::fstatat(entry_.directory, entry_.name, &found, AT_SYMLINK_NOFOLLOW),
         "cannot inspect the exported {}", entry_.name);
    return found;
  }

  void set_owner() {
    const auto give = [&](uid_t uid, gid_t gid) {
      return ::fchownat(entry_.directory, entry_.name, uid, gid, AT_SYMLINK_NOFOLLOW);
    };
    const int result = give(wanted_.uid, wanted_.gid);
    const char* reason = why(result);
    if (result < 0) give(-1, wanted_.gid);
    const struct stat found = status();
    if (found.st_uid != wanted_.uid) {
      lack(fmt::format("its owner {}", wanted_.uid), reason);
      mode_ &= ~(S_ISUID | S_ISGID);
    }
    if (found.st_gid == wanted_.gid) return;
    lack(fmt::format("its group {}", wanted_.gid), reason);
    has_group_ = false;
    // Members of either group may now count as the other kind.
    const mode_t common = mode_ & (mode_ >> 3) & S_IRWXO;
    mode_ = (mode_ & (S_ISVTX | S_IRWXU)) | common << 3 | common;
  }

  // Where room is short, those that guard access get it first, and then the small ones.
  void set_xattrs(const FileSystem::Xattrs& xattrs) {
    std::vector<const FileSystem::Xattrs::value_type*> order;
    for (const auto& xattr : xattrs) order.push_back(&xattr);
    std::ranges::stable_sort(order, {}, [](const auto* xattr) {
      return std::pair(!guards_access(xattr->first), xattr->second.size());
    });
    for (const auto* xattr : order) {
      const auto& [name, value] = *xattr;
      const char* reason = set_xattr(name, value);
      if (reason == nullptr) continue;
      lack(fmt::format("the attribute {} of {} bytes", name, value.size()), reason);
      if (guards_access(name)) mode_ &= S_ISVTX | S_IRWXU;
    }
  }

  // Returns why it failed, or null.
  const char* set_xattr(const std::string& name, ByteView value) {
    if (name == kAccessAcl && !has_group_) return "it would apply to another group";
    if (listed_ + name.size() >= XATTR_LIST_MAX) return "Linux could not list so many";
    const int result =
        ::lsetxattr(entry_.short_path().c_str(), name.c_str(), value.data(), value.size(), 0);
    if (result < 0) return why(result);
    listed_ += name.size() + 1;
    // Setting a user's attribute takes the right to write.
    if (name == kAccessAcl) ::fchmodat(entry_.directory, entry_.name, S_IRWXU, 0);
    return nullptr;
  }

  void set_mode() {
    const int result = ::fchmodat(entry_.directory, entry_.name, mode_, 0);
    const char* reason = why(result);
    const mode_t found = status().st_mode & ALLPERMS;
    if (found == (wanted_.mode & ALLPERMS)) return;
    lack(fmt::format("its mode {:04o}", wanted_.mode & ALLPERMS),
         found == mode_ ? fmt::format("it has {:04o}, so that nobody gains access", found)
                        : fmt::format("it has {:04o}: {}", found, reason));
  }

  void set_times() {
    const std::array times = {wanted_.accessed.to_timespec(), wanted_.modified.to_timespec()};
    const char* reason =
        why(::utimensat(entry_.directory, entry_.name, times.data(), AT_SYMLINK_NOFOLLOW));
    const auto compare = [&](const char* which, timespec wanted, timespec found) {
      if (is_near(wanted, found)) {
        shortfall_.rounds_times |= FileTime(wanted) != found;
      } else {
        lack(fmt::format("its {} time @{}", which, wanted.tv_sec), reason);
      }
    };
    const struct stat found = status();
    compare("access", times[0], found.st_atim);
    compare("modification", times[1], found.st_mtim);
  }

  const HostEntry& entry_;
  const Attributes& wanted_;
  mode_t mode_;  // As much of the wanted one as is safe.
  bool has_group_ = true;
  size_t listed_ = 0;
  Shortfall shortfall_;
};

}  // namespace

Shortfall set_attributes(const HostEntry& entry, const Attributes& wanted,
                         const FileSystem::Xattrs& xattrs) {
  return Dresser(entry, wanted).run(xattrs);
}

int disinherit(const HostEntry& entry, uint32_t mode) {
  if (S_ISLNK(mode)) return 0;
  const std::string path = entry.short_path();
  for (const char* list : {kAccessAcl, kDefaultAcl}) {
    const bool has_it = ::lgetxattr(path.c_str(), list, nullptr, 0) > 0;
    if (has_it && ::lremovexattr(path.c_str(), list) != 0) return errno;
  }
  // A file system without modes may refuse, and has no such bit either.
  ::fchmodat(entry.directory, entry.name, S_IRWXU, 0);
  return 0;
}

}  // namespace understudy::volume
