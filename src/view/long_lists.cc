#include "view/long_lists.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "base/time.h"

namespace understudy::view {
namespace {

constexpr Duration kLongestFallAsleep = 1s;
// Then getxattrat, and the first three as a 32-bit program numbers them.
constexpr std::array kReadingCalls{SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, 464, 229, 230, 231};

}  // namespace

Bytes entries_for(ByteView list, uid_t user, std::span<const gid_t> groups) {
  Bytes kept(list.begin(), list.begin() + sizeof(posix_acl_xattr_header));
  std::set<uint16_t> granted_by_groups;
  posix_acl_xattr_entry entry{};
  for (list = list.subspan(kept.size()); list.size() >= sizeof entry;
       list = list.subspan(sizeof entry)) {
    std::memcpy(&entry, list.data(), sizeof entry);
    if (entry.e_tag == ACL_USER && entry.e_id != user) continue;
    if (entry.e_tag == ACL_GROUP && (std::ranges::count(groups, entry.e_id) == 0 ||
                                     !granted_by_groups.insert(entry.e_perm).second)) {
      continue;
    }
    kept.insert(kept.end(), list.begin(), list.begin() + sizeof entry);
  }
  return kept;
}

// The kernel says "running" until the thread has begun to wait for the answer.
bool may_be_reading_a_list(pid_t thread) try {
  for (const Instant deadline = Clock::now() + kLongestFallAsleep; Clock::now() < deadline;
       std::this_thread::yield()) {
    const Bytes state = read_file(fmt::format("/proc/{0}/task/{0}/syscall", thread));
    const std::string_view text = text_of(state);
    int call = 0;
    if (std::from_chars(text.begin(), text.end(), call).ec != std::errc()) continue;
    return call < 0 || std::ranges::count(kReadingCalls, call) > 0;
  }
  return true;
} catch (const SystemError&) {
  return true;
}

}  // namespace understudy::view
