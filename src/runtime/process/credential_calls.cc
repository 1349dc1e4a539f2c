// The calls that read and change a thread's users, groups and capabilities.
#include <climits>

#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/process/calls.h"

namespace understudy::runtime {
namespace {

using Ids = Credentials::Ids;

constexpr uint32_t kUnchanged = UINT32_MAX;

constexpr uint64_t kFileCapabilities =
    1 << CAP_CHOWN | 1 << CAP_DAC_OVERRIDE | 1 << CAP_DAC_READ_SEARCH | 1 << CAP_FOWNER |
    1 << CAP_FSETID | 1 << CAP_LINUX_IMMUTABLE | 1 << CAP_MKNOD | uint64_t{1} << CAP_MAC_OVERRIDE;

struct Kind {
  Ids Credentials::*ids;
  int capability;
};

constexpr Kind kUser{&Credentials::uid, CAP_SETUID};
constexpr Kind kGroup{&Credentials::gid, CAP_SETGID};

bool is_held(const Ids& ids, uint32_t id) {
  return id == ids.real || id == ids.effective || id == ids.saved;
}

uint32_t or_else(uint32_t id, uint32_t old) {
  return id == kUnchanged ? old : id;
}

// Capabilities come and go with the user root.
void follow_user_change(Credentials& credentials, const Ids& old) {
  const Ids& now = credentials.uid;
  if (is_held(old, 0) && !is_held(now, 0) && !credentials.keep_capabilities) {
    credentials.permitted = credentials.effective = 0;
  }
  if (old.effective == 0 && now.effective != 0) credentials.effective = 0;
  if (old.effective != 0 && now.effective == 0) credentials.effective = credentials.permitted;
}

void note_new_identity(Process& process) {
  process.dumpable = false;
  process.parent_death_signal = 0;
}

Result set_ids(Thread& thread, Kind kind, uint32_t real, uint32_t effective, uint32_t saved) {
  Credentials& credentials = thread.credentials;
  const Ids old = credentials.*kind.ids;
  effective = or_else(effective, old.effective);
  const Ids wanted{or_else(real, old.real), effective, or_else(saved, old.saved), effective};
  if (!credentials.can(kind.capability) &&
      !(is_held(old, wanted.real) && is_held(old, effective) && is_held(old, wanted.saved))) {
    return -EPERM;
  }
  credentials.*kind.ids = wanted;
  if (effective != old.effective || effective != old.file) note_new_identity(*thread.process);
  if (kind.capability == CAP_SETUID) follow_user_change(credentials, old);
  return 0;
}

// If it changes none of the three, and does not name the effective id, the file id stays too.
Result set_each_id(Thread& thread, Kind kind, uint32_t real, uint32_t effective, uint32_t saved) {
  const Ids& old = thread.credentials.*kind.ids;
  const bool is_idle = or_else(real, old.real) == old.real && effective == kUnchanged &&
                       or_else(saved, old.saved) == old.saved;
  return is_idle ? 0 : set_ids(thread, kind, real, effective, saved);
}

Result set_id(Thread& thread, Kind kind, uint32_t id) {
  if (id == kUnchanged) return -EINVAL;
  if (thread.credentials.can(kind.capability)) return set_ids(thread, kind, id, id, id);
  const Ids& old = thread.credentials.*kind.ids;
  if (id != old.real && id != old.saved) return -EPERM;
  return set_ids(thread, kind, kUnchanged, id, kUnchanged);
}

Result set_real_and_effective(Thread& thread, Kind kind, uint32_t real, uint32_t effective) {
  const Ids& old = thread.credentials.*kind.ids;
  if (or_else(real, old.real) != old.real && real != old.effective &&
      !thread.credentials.can(kind.capability)) {
    return -EPERM;
  }
  const bool saves = real != kUnchanged || or_else(effective, old.real) != old.real;
  return set_ids(thread, kind, real, effective,
                 saves ? or_else(effective, old.effective) : kUnchanged);
}

// Returns the old id, whether or not it changes.
uint32_t set_file_id(Thread& thread, Kind kind, uint32_t id) {
  Credentials& credentials = thread.credentials;
  Ids& ids = credentials.*kind.ids;
  const bool allowed = id != kUnchanged && (is_held(ids, id) || credentials.can(kind.capability));
  if (allowed && id != ids.file) note_new_identity(*thread.process);
  return allowed ? std::exchange(ids.file, id) : ids.file;
}

Result get_ids(const Ids& ids, Address real, Address effective, Address saved) {
  guest::write(real, ids.real);
  guest::write(effective, ids.effective);
  guest::write(saved, ids.saved);
  return 0;
}

// Returns how many 32-bit halves the caller's capability sets have, and whose they are.
std::pair<int, Pid> read_capability_header(Address address) {
  const auto header = guest::read<__user_cap_header_struct>(address);
  if (header.version == _LINUX_CAPABILITY_VERSION_1) return {1, header.pid};
  if (header.version == _LINUX_CAPABILITY_VERSION_2 ||
      header.version == _LINUX_CAPABILITY_VERSION_3) {
    return {2, header.pid};
  }
  guest::write<uint32_t>(address, _LINUX_CAPABILITY_VERSION_3);
  return {0, header.pid};
}

}  // namespace

Result sys_getuid(Thread& thread) {
  return thread.credentials.uid.real;
}

Result sys_geteuid(Thread& thread) {
  return thread.credentials.uid.effective;
}

Result sys_getgid(Thread& thread) {
  return thread.credentials.gid.real;
}

Result sys_getegid(Thread& thread) {
  return thread.credentials.gid.effective;
}

Result sys_getresuid(Thread& thread, Address real, Address effective, Address saved) {
  return get_ids(thread.credentials.uid, real, effective, saved);
}

Result sys_getresgid(Thread& thread, Address real, Address effective, Address saved) {
  return get_ids(thread.credentials.gid, real, effective, saved);
}

Result sys_setuid(Thread& thread, uint32_t id) {
  return set_id(thread, kUser, id);
}

Result sys_setgid(Thread& thread, uint32_t id) {
  return set_id(thread, kGroup, id);
}

Result sys_setreuid(Thread& thread, uint32_t real, uint32_t effective) {
  return set_real_and_effective(thread, kUser, real, effective);
}

Result sys_setregid(Thread& thread, uint32_t real, uint32_t effective) {
  return set_real_and_effective(thread, kGroup, real, effective);
}

Result sys_setresuid(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved) {
  return set_each_id(thread, kUser, real, effective, saved);
}

Result sys_setresgid(Thread& thread, uint32_t real, uint32_t effective, uint32_t saved) {
  return set_each_id(thread, kGroup, real, effective, saved);
}

Result sys_setfsuid(Thread& thread, uint32_t id) {
  Credentials& credentials = thread.credentials;
  const uint32_t old = set_file_id(thread, kUser, id);
  if (old == 0 && credentials.uid.file != 0) credentials.effective &= ~kFileCapabilities;
  if (old != 0 && credentials.uid.file == 0) {
    credentials.effective |= credentials.permitted & kFileCapabilities;
  }
  return old;
}

Result sys_setfsgid(Thread& thread, uint32_t id) {
  return set_file_id(thread, kGroup, id);
}

Result sys_getgroups(Thread& thread, int room, Address list) {
  const std::vector<uint32_t>& groups = thread.credentials.groups;
  if (room == 0) return std::ssize(groups);
  if (room < std::ssize(groups)) return -EINVAL;
  for (size_t i = 0; i < groups.size(); ++i) guest::write(list + i * sizeof(uint32_t), groups[i]);
  return std::ssize(groups);
}

Result sys_setgroups(Thread& thread, uint32_t count, Address list) {
  if (!thread.credentials.can(CAP_SETGID)) return -EPERM;
  if (count > NGROUPS_MAX) return -EINVAL;
  std::vector<uint32_t> groups(count);
  for (size_t i = 0; i < count; ++i) groups[i] = guest::read<uint32_t>(list + i * sizeof(uint32_t));
  std::sort(groups.begin(), groups.end());
  thread.credentials.groups = std::move(groups);
  return 0;
}

Result sys_capget(Thread& thread, Address header, Address data) {
  const auto [halves, tid] = read_capability_header(header);
  if (data == 0) return 0;
  if (halves == 0 || tid < 0) return -EINVAL;
  const Thread* target = tid == 0 ? &thread : find_thread(tid);
  if (!target) return -ESRCH;
  const Credentials& credentials = target->credentials;
  for (int half = 0; half < halves; ++half) {
    const auto part = [half](uint64_t set) { return static_cast<uint32_t>(set >> (32 * half)); };
    guest::write(data + half * sizeof(__user_cap_data_struct),
                 __user_cap_data_struct{part(credentials.effective), part(credentials.permitted),
                                        part(credentials.inheritable)});
  }
  return 0;
}

Result sys_capset(Thread& thread, Address header, Address data) {
  const auto [halves, tid] = read_capability_header(header);
  if (halves == 0) return -EINVAL;
  if (tid != 0 && tid != thread.tid) return -EPERM;
  uint64_t effective = 0;
  uint64_t permitted = 0;
  uint64_t inheritable = 0;
  for (int half = 0; half < halves; ++half) {
    const auto sets =
        guest::read<__user_cap_data_struct>(data + half * sizeof(__user_cap_data_struct));
    const auto whole = [half](uint64_t part) { return (part << (32 * half)) & kAllCapabilities; };
    effective |= whole(sets.effective);
    permitted |= whole(sets.permitted);
    inheritable |= whole(sets.inheritable);
  }
  Credentials& credentials = thread.credentials;
  const uint64_t may_inherit =
      credentials.bounding &
      (credentials.can(CAP_SETPCAP) ? kAllCapabilities : credentials.permitted);
  if ((permitted & ~credentials.permitted) || (effective & ~permitted) ||
      (inheritable & ~(credentials.inheritable | may_inherit))) {
    return -EPERM;
  }
  credentials.effective = effective;
  credentials.permitted = permitted;
  credentials.inheritable = inheritable;
  return 0;
}

}  // namespace understudy::runtime
