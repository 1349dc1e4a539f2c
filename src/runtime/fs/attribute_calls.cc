// Changing a file's mode, owner and times.
#include <sys/time.h>
#include <utime.h>

#include "runtime/fs/calls.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/special_files.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

using Times = std::array<timespec, 2>;  // Accessed and modified.

constexpr uint32_t kUnchanged = UINT32_MAX;
constexpr Times kBothNow{{{0, UTIME_NOW}, {0, UTIME_NOW}}};

// Servers tidy the attributes of their streams. Only a pipe's or socket's ownership is kept.
bool is_private_stream(const Node& node) {
  const Device device = node.key().device;
  if (device != Device::kMadeUp) return device != Device::kVolume && device != Device::kHost;
  return node.attributes().device == static_cast<uint64_t>(DeviceKind::kConsole);
}

// A copy of the host's file would hide it. Anyone may ask to change nothing.
bool leaves_host_file_alone(const Node& node, const volume::Change& change) {
  const Attributes file = node.attributes();
  return node.key().device == Device::kHost && change.permissions == (file.mode & ALLPERMS) &&
         change.uid == file.uid && change.gid == file.gid;
}

Result change_mode(Thread& thread, const Place& place, uint32_t mode) {
  StreamOwnership* const stream = place.node->stream_ownership();
  if (!stream && is_private_stream(*place.node)) return 0;
  if (!stream) require_writable(place);
  const Attributes file = place.node->attributes();
  if (place.node->is_link()) return -EOPNOTSUPP;
  if (!acts_as_owner(thread.credentials, file)) return -EPERM;
  if (!may_set_group_id(thread.credentials, file.gid)) mode &= ~S_ISGID;
  if (stream) stream->permissions = mode & ALLPERMS;
  if (stream || leaves_host_file_alone(*place.node, {mode & ALLPERMS, file.uid, file.gid}))
    return 0;
  const Ref<VolumeNode> node = writable_node(thread, place);
  set_permissions(*node, mode);
  announce(*node, IN_ATTRIB);
  return 0;
}

bool may_change_owner(const Credentials& who, const Attributes& file, uint32_t uid, uint32_t gid) {
  if (who.can(CAP_CHOWN)) return true;
  const bool is_owner = who.uid.file == file.uid;
  return (uid == kUnchanged || (is_owner && uid == file.uid)) &&
         (gid == kUnchanged || (is_owner && (gid == file.gid || who.in_group(gid))));
}

Result change_owner(Thread& thread, const Place& place, uint32_t uid, uint32_t gid) {
  StreamOwnership* const stream = place.node->stream_ownership();
  if (!stream && is_private_stream(*place.node)) return 0;
  if (!stream) require_writable(place);
  const Credentials& who = thread.credentials;
  const Attributes file = place.node->attributes();
  if (!may_change_owner(who, file, uid, gid)) return -EPERM;
  const uint32_t mode = place.node->is_directory() ? file.mode : without_set_id(who, file);
  if (mode != file.mode && !acts_as_owner(who, file)) return -EPERM;
  const volume::Change change{mode & ALLPERMS, uid == kUnchanged ? file.uid : uid,
                              gid == kUnchanged ? file.gid : gid};
  if (stream) *stream = {mode & ALLPERMS, change.uid.value_or(uid), change.gid.value_or(gid)};
  if (stream || leaves_host_file_alone(*place.node, change)) return 0;
  const Ref<VolumeNode> node = writable_node(thread, place);
  node->digest_change({uid, gid});
  store().change(node->inode(), change, host.clocks.real());
  if (!node->is_directory()) drop_capabilities(*node);
  if (uid != kUnchanged || gid != kUnchanged) announce(*node, IN_ATTRIB);
  return 0;
}

std::optional<FileTime> chosen_time(timespec time) {
  if (time.tv_nsec == UTIME_OMIT) return std::nullopt;
  if (time.tv_nsec == UTIME_NOW) return host.clocks.real();
  if (time.tv_nsec < 0 || time.tv_nsec >= 1'000'000'000) fail(EINVAL);
  return time;
}

Result change_times(Thread& thread, int directory, Address path, const Times& times, int flags) {
  const volume::Change change{.accessed = chosen_time(times[0]), .modified = chosen_time(times[1])};
  if (!change.accessed && !change.modified) return 0;
  if (path == 0 && directory != AT_FDCWD && flags != 0) return -EINVAL;
  const Place place = path == 0 && directory != AT_FDCWD
                          ? place_of_descriptor(thread, directory)
                          : resolve_existing(thread, directory, path, lookup_for(flags));
  if (is_private_stream(*place.node)) return 0;
  require_writable(place);
  if (!acts_as_owner(thread.credentials, place.node->attributes())) {
    if (times[0].tv_nsec != UTIME_NOW || times[1].tv_nsec != UTIME_NOW) return -EPERM;
    require_access(thread.credentials, *place.node, W_OK);
  }
  const Ref<VolumeNode> node = writable_node(thread, place);
  node->digest_change({}, text_of(encode(change)));
  store().change(node->inode(), change, host.clocks.real());
  if (change.modified && node->mapping()) node->mapping()->follow_time();
  announce(*node, !change.accessed ? IN_MODIFY : !change.modified ? IN_ACCESS : IN_ATTRIB);
  return 0;
}

timespec in_nanoseconds(timeval time) {
  if (time.tv_usec < 0 || time.tv_usec >= 1'000'000) fail(EINVAL);
  return {time.tv_sec, time.tv_usec * 1000};
}

}  // namespace

Result sys_chmod(Thread& thread, Address path, uint32_t mode) {
  return sys_fchmodat(thread, AT_FDCWD, path, mode);
}

Result sys_fchmod(Thread& thread, int descriptor, uint32_t mode) {
  return change_mode(thread, place_of_descriptor(thread, descriptor), mode);
}

Result sys_fchmodat(Thread& thread, int directory, Address path, uint32_t mode) {
  return change_mode(thread, resolve_existing(thread, directory, path, {}), mode);
}

Result sys_chown(Thread& thread, Address path, uint32_t uid, uint32_t gid) {
  return sys_fchownat(thread, AT_FDCWD, path, uid, gid, 0);
}

Result sys_lchown(Thread& thread, Address path, uint32_t uid, uint32_t gid) {
  return sys_fchownat(thread, AT_FDCWD, path, uid, gid, AT_SYMLINK_NOFOLLOW);
}

Result sys_fchown(Thread& thread, int descriptor, uint32_t uid, uint32_t gid) {
  return change_owner(thread, place_of_descriptor(thread, descriptor), uid, gid);
}

Result sys_fchownat(Thread& thread, int directory, Address path, uint32_t uid, uint32_t gid,
                    int flags) {
  const Place place = resolve_existing(thread, directory, path, lookup_for(flags));
  return change_owner(thread, place, uid, gid);
}

Result sys_utime(Thread& thread, Address path, Address times) {
  if (times == 0) return change_times(thread, AT_FDCWD, path, kBothNow, 0);
  const auto [accessed, modified] = guest::read<utimbuf>(times);
  return change_times(thread, AT_FDCWD, path, {{{accessed, 0}, {modified, 0}}}, 0);
}

Result sys_utimes(Thread& thread, Address path, Address times) {
  return sys_futimesat(thread, AT_FDCWD, path, times);
}

Result sys_futimesat(Thread& thread, int directory, Address path, Address times) {
  if (times == 0) return change_times(thread, directory, path, kBothNow, 0);
  const auto [accessed, modified] = guest::read<std::array<timeval, 2>>(times);
  return change_times(thread, directory, path, {in_nanoseconds(accessed), in_nanoseconds(modified)},
                      0);
}

Result sys_utimensat(Thread& thread, int directory, Address path, Address times, int flags) {
  return change_times(thread, directory, path, times == 0 ? kBothNow : guest::read<Times>(times),
                      flags);
}

}  // namespace understudy::runtime::fs
