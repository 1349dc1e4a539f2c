// Calls that ask about a file and change nothing.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/open_file.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/reaper.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

constexpr int64_t kUnderstudyMagic = 0x55535459;
constexpr int64_t kFlagsAreValid = 0x20;
constexpr uint64_t kBytesPerInode = 256;  // For the count of free inodes, which has no own limit.

statx_timestamp to_statx_time(timespec time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

struct statx extended_status(const Node& node) {
  const struct stat basic = node.status();
  struct statx status {};
  status.stx_mask = STATX_BASIC_STATS | STATX_BTIME;
  status.stx_blksize = basic.st_blksize;
  status.stx_nlink = basic.st_nlink;
  status.stx_uid = basic.st_uid;
  status.stx_gid = basic.st_gid;
  status.stx_mode = basic.st_mode;
  status.stx_ino = basic.st_ino;
  status.stx_size = basic.st_size;
  status.stx_blocks = basic.st_blocks;
  status.stx_atime = to_statx_time(basic.st_atim);
  status.stx_btime = to_statx_time(node.attributes().born.to_timespec());
  status.stx_ctime = to_statx_time(basic.st_ctim);
  status.stx_mtime = to_statx_time(basic.st_mtim);
  status.stx_rdev_major = major(basic.st_rdev);
  status.stx_rdev_minor = minor(basic.st_rdev);
  status.stx_dev_minor = minor(basic.st_dev);
  return status;
}

void show_quota(const volume::Quota& quota, struct statfs& status) {
  status.f_blocks = std::min(status.f_blocks, quota.limit.blocks);
  status.f_bfree = std::min(status.f_bfree, quota.room().blocks);
  status.f_bavail = std::min(status.f_bavail, quota.room().blocks);
  status.f_files = std::min(status.f_files, quota.limit.files);
  status.f_ffree = std::min(status.f_ffree, quota.room().files);
}

Result write_file_system_status(const Thread& thread, Node& node, Address into) {
  const Device device = node.key().device;
  struct statfs status {};
  status.f_type = device == Device::kMadeUp && node.path().starts_with("/proc") ? PROC_SUPER_MAGIC
                                                                                : kUnderstudyMagic;
  status.f_bsize = status.f_frsize = volume::kBlockSize;
  status.f_fsid.__val[0] = static_cast<int>(device);
  status.f_namelen = volume::kLongestName;
  status.f_flags = kFlagsAreValid | ST_NOSUID | ST_NODEV | ST_NOATIME;
  if (device == Device::kHost) status.f_flags |= ST_RDONLY;
  if (const VolumeNode* place = VolumeNode::from(node)) {
    if (place->is_read_only()) status.f_flags |= ST_RDONLY;
    const VolumeUse use = server_use();
    const uint64_t room = room_at(*place, thread.credentials.uid.file);
    status.f_blocks = use.limit / volume::kBlockSize;
    status.f_bfree = std::max(use.limit - std::min(use.limit, use.used), room) / volume::kBlockSize;
    status.f_bavail = room / volume::kBlockSize;
    status.f_ffree = room / kBytesPerInode;
    status.f_files = status.f_ffree + store().usage().inodes - reaper().files();
    show_quota(store().quota_at(place->inode(), thread.credentials.uid.file), status);
  }
  guest::write(into, status);
  return 0;
}

// access(2) asks on behalf of the real user.
Credentials as_real_user(Credentials who) {
  who.uid.file = who.uid.real;
  who.gid.file = who.gid.real;
  who.effective = who.uid.real == 0 ? who.permitted : 0;
  return who;
}

}  // namespace

Result sys_stat(Thread& thread, Address path, Address status) {
  return sys_newfstatat(thread, AT_FDCWD, path, status, 0);
}

Result sys_lstat(Thread& thread, Address path, Address status) {
  return sys_newfstatat(thread, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

Result sys_fstat(Thread& thread, int descriptor, Address status) {
  const File* file = find_file_or_path(thread, descriptor);
  if (!file) return -EBADF;
  const auto* open = dynamic_cast<const OpenFile*>(file);
  if (VolumeNode* node = open ? VolumeNode::from(open->node()) : nullptr) {
    checked(node->await_attributes(thread));
    require_visible(thread, *node);
  }
  guest::write(status, file->status());
  return 0;
}

Result sys_newfstatat(Thread& thread, int directory, Address path, Address status, int flags) {
  const Place place = resolve(thread, directory, path, lookup_for(flags, AT_NO_AUTOMOUNT));
  if (!place.node) return -ENOENT;
  guest::write(status, place.node->status());
  return 0;
}

Result sys_statx(Thread& thread, int directory, Address path, int flags, uint32_t mask,
                 Address status) {
  if ((mask & STATX__RESERVED) || (flags & AT_STATX_SYNC_TYPE) == AT_STATX_SYNC_TYPE)
    return -EINVAL;
  const Place place =
      resolve(thread, directory, path, lookup_for(flags, AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE));
  if (!place.node) return -ENOENT;
  guest::write(status, extended_status(*place.node));
  return 0;
}

Result sys_statfs(Thread& thread, Address path, Address status) {
  return write_file_system_status(thread, *resolve_existing(thread, AT_FDCWD, path, {}).node,
                                  status);
}

Result sys_fstatfs(Thread& thread, int descriptor, Address status) {
  File* file = find_file_or_path(thread, descriptor);
  return file ? write_file_system_status(thread, *node_of(*file), status) : -EBADF;
}

Result sys_access(Thread& thread, Address path, int wanted) {
  return sys_faccessat2(thread, AT_FDCWD, path, wanted, 0);
}

Result sys_faccessat(Thread& thread, int directory, Address path, int wanted) {
  return sys_faccessat2(thread, directory, path, wanted, 0);
}

Result sys_faccessat2(Thread& thread, int directory, Address path, int wanted, int flags) {
  if (wanted & ~(R_OK | W_OK | X_OK)) return -EINVAL;
  const Credentials who =
      flags & AT_EACCESS ? thread.credentials : as_real_user(thread.credentials);
  Lookup lookup = lookup_for(flags, AT_EACCESS);
  lookup.credentials = &who;
  const Place place = resolve(thread, directory, path, lookup);
  if (!place.node) return -ENOENT;
  const bool is_stored = place.node->is_regular() || place.node->is_directory();
  if ((wanted & W_OK) && is_stored && !is_writable(place)) return -EROFS;
  return has_access(who, *place.node, wanted) ? 0 : -EACCES;
}

Result sys_readlink(Thread& thread, Address path, Address buffer, int size) {
  return sys_readlinkat(thread, AT_FDCWD, path, buffer, size);
}

Result sys_readlinkat(Thread& thread, int directory, Address path, Address buffer, int size) {
  if (size <= 0) return -EINVAL;
  const std::string_view text = guest::read_string(path);
  const Place place =
      resolve(thread, directory, text, {.last = LastLink::kKeep, .may_be_empty = true});
  if (!place.node) return -ENOENT;
  if (!place.node->is_link()) return text.empty() ? -ENOENT : -EINVAL;
  const std::string target = place.node->target(thread).substr(0, size);
  guest::write_bytes(buffer, bytes_of(target));
  return target.size();
}

}  // namespace understudy::runtime::fs
