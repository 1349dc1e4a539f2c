#include "view/long_lists.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <set>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "base/time.h"

namespace understudy::view {
namespace {

constexpr Duration kLongestFallAsleep = 1s;
// The fourth is the call's "at" form, and the rest are the first three of a 32-bit program.
constexpr std::array kReadingCalls{SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, 464, 229, 230, 231};
constexpr std::array kListingCalls{
    SYS_listxattr, SYS_llistxattr, SYS_flistxattr, 465, 232, 233, 234};

using Entry = posix_acl_xattr_entry;

uint16_t permissions_of(std::span<const Entry> entries, uint16_t tag) {
  const auto found = std::ranges::find(entries, tag, &Entry::e_tag);
  return found == entries.end() ? 0 : found->e_perm;
}

// What every user that the list names is granted, `user` aside.
uint16_t common_to_other_users(std::span<const Entry> entries, uid_t user) {
  uint16_t common = ACL_READ | ACL_WRITE | ACL_EXECUTE;
  const uint16_t mask = permissions_of(entries, ACL_MASK);
  for (const Entry& entry : entries) {
    if (entry.e_tag == ACL_USER && entry.e_id != user) common &= entry.e_perm & mask;
  }
  return common;
}

// Reading any attribute checks the file, and the folders on the way. `state` has the call's number
// and its arguments.
bool reads_another_attribute(pid_t thread, const std::string& state) {
  int call = 0;
  uint64_t file = 0;
  uint64_t name_at = 0;
  std::istringstream(state) >> call >> std::hex >> file >> name_at;
  if (call != SYS_getxattr && call != SYS_lgetxattr && call != SYS_fgetxattr) return false;
  constexpr std::string_view kPrefixOfLists = "system.";
  std::array<uint8_t, kPrefixOfLists.size()> start{};
  const Fd memory = open_file(fmt::format("/proc/{0}/task/{0}/mem", thread), O_RDONLY);
  return read_at(memory.get(), start, name_at) == start.size() && text_of(start) != kPrefixOfLists;
}

// The kernel says "running" until the thread has begun to wait for the answer. A ring's request may
// be anything, and so may that of a kernel thread, which shows call 0.
bool may_be_in(std::span<const int> calls, pid_t thread) try {
  for (const Instant deadline = Clock::now() + kLongestFallAsleep; Clock::now() < deadline;
       std::this_thread::yield()) {
    const Bytes state = read_file(fmt::format("/proc/{0}/task/{0}/syscall", thread));
    const std::string_view text = text_of(state);
    int call = 0;
    if (std::from_chars(text.begin(), text.end(), call).ec != std::errc()) continue;
    if (std::ranges::count(calls, call) > 0)
      return !reads_another_attribute(thread, std::string(text));
    return call <= 0 || call == SYS_io_uring_enter;
  }
  return true;
} catch (const SystemError&) {
  return true;
}

}  // namespace

Bytes entries_for(ByteView list, uid_t user, std::span<const gid_t> groups) {
  Bytes kept(list.begin(), list.begin() + sizeof(posix_acl_xattr_header));
  std::vector<Entry> entries((list.size() - kept.size()) / sizeof(Entry));
  std::memcpy(entries.data(), list.data() + kept.size(), entries.size() * sizeof(Entry));
  const uint16_t mask = permissions_of(entries, ACL_MASK);
  const uint16_t of_others = permissions_of(entries, ACL_OTHER);
  const uint16_t at_most = user == 0 ? common_to_other_users(entries, user) : UINT16_MAX;
  std::set<uint16_t> granted_by_groups;
  for (Entry entry : entries) {
    if (entry.e_tag == ACL_USER && entry.e_id != user) continue;
    const bool denies = (of_others & ~(entry.e_perm & mask)) != 0;
    if (entry.e_tag == ACL_GROUP && !denies &&
        (std::ranges::count(groups, entry.e_id) == 0 ||
         !granted_by_groups.insert(entry.e_perm).second)) {
      continue;
    }
    if (entry.e_tag & (ACL_GROUP_OBJ | ACL_GROUP | ACL_OTHER)) entry.e_perm &= at_most;
    const auto* bytes = reinterpret_cast<const uint8_t*>(&entry);
    kept.insert(kept.end(), bytes, bytes + sizeof entry);
  }
  return kept;
}

bool may_be_reading_a_list(pid_t thread) {
  return may_be_in(kReadingCalls, thread);
}

bool is_copying_attributes(pid_t thread) {
  return !may_be_in(kListingCalls, thread);
}

}  // namespace understudy::view
