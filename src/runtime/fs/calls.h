// The handlers of calls.def.
#pragma once

#include <cstddef>

#include "runtime/kernel/call.h"

namespace understudy::runtime::fs {

class VolumeNode;

// open_calls.cc
Result sys_open(Thread& thread, Address path, int flags, uint32_t mode);
Result sys_creat(Thread& thread, Address path, uint32_t mode);
Result sys_openat(Thread& thread, int directory, Address path, int flags, uint32_t mode);
Result sys_openat2(Thread& thread, int directory, Address path, Address how, size_t size);
Result sys_open_by_handle_at(Thread& thread, int mount, Address handle, int flags);
Result sys_memfd_create(Thread& thread, Address name, uint32_t flags);
Result sys_getdents(Thread& thread, int descriptor, Address buffer, uint32_t size);
Result sys_getdents64(Thread& thread, int descriptor, Address buffer, uint32_t size);
Result sys_getcwd(Thread& thread, Address buffer, size_t size);
Result sys_chdir(Thread& thread, Address path);
Result sys_fchdir(Thread& thread, int descriptor);
Result sys_chroot(Thread& thread, Address path);
Result sys_umask(Thread& thread, uint32_t mask);

// handles.cc
Result sys_name_to_handle_at(Thread& thread, int directory, Address path, Address handle,
                             Address mount_id, int flags);

// name_calls.cc
Result sys_mkdir(Thread& thread, Address path, uint32_t mode);
Result sys_mkdirat(Thread& thread, int directory, Address path, uint32_t mode);
Result sys_mknod(Thread& thread, Address path, uint32_t mode, uint32_t device);
Result sys_mknodat(Thread& thread, int directory, Address path, uint32_t mode, uint32_t device);
Result sys_symlink(Thread& thread, Address target, Address path);
Result sys_symlinkat(Thread& thread, Address target, int directory, Address path);
Result sys_link(Thread& thread, Address from, Address to);
Result sys_linkat(Thread& thread, int from_directory, Address from, int to_directory, Address to,
                  int flags);
Result sys_unlink(Thread& thread, Address path);
Result sys_rmdir(Thread& thread, Address path);
Result sys_unlinkat(Thread& thread, int directory, Address path, int flags);
Result sys_rename(Thread& thread, Address from, Address to);
Result sys_renameat(Thread& thread, int from_directory, Address from, int to_directory, Address to);
Result sys_renameat2(Thread& thread, int from_directory, Address from, int to_directory, Address to,
                     uint32_t flags);

// status_calls.cc
Result sys_stat(Thread& thread, Address path, Address status);
Result sys_lstat(Thread& thread, Address path, Address status);
Result sys_fstat(Thread& thread, int descriptor, Address status);
Result sys_newfstatat(Thread& thread, int directory, Address path, Address status, int flags);
Result sys_statx(Thread& thread, int directory, Address path, int flags, uint32_t mask,
                 Address status);
Result sys_statfs(Thread& thread, Address path, Address status);
Result sys_fstatfs(Thread& thread, int descriptor, Address status);
Result sys_access(Thread& thread, Address path, int wanted);
Result sys_faccessat(Thread& thread, int directory, Address path, int wanted);
Result sys_faccessat2(Thread& thread, int directory, Address path, int wanted, int flags);
Result sys_readlink(Thread& thread, Address path, Address buffer, int size);
Result sys_readlinkat(Thread& thread, int directory, Address path, Address buffer, int size);

// attribute_calls.cc
Result sys_chmod(Thread& thread, Address path, uint32_t mode);
Result sys_fchmod(Thread& thread, int descriptor, uint32_t mode);
Result sys_fchmodat(Thread& thread, int directory, Address path, uint32_t mode);
Result sys_chown(Thread& thread, Address path, uint32_t uid, uint32_t gid);
Result sys_lchown(Thread& thread, Address path, uint32_t uid, uint32_t gid);
Result sys_fchown(Thread& thread, int descriptor, uint32_t uid, uint32_t gid);
Result sys_fchownat(Thread& thread, int directory, Address path, uint32_t uid, uint32_t gid,
                    int flags);
Result sys_utime(Thread& thread, Address path, Address times);
Result sys_utimes(Thread& thread, Address path, Address times);
Result sys_futimesat(Thread& thread, int directory, Address path, Address times);
Result sys_utimensat(Thread& thread, int directory, Address path, Address times, int flags);

// xattr_calls.cc
Result sys_getxattr(Thread& thread, Address path, Address name, Address value, size_t size);
Result sys_lgetxattr(Thread& thread, Address path, Address name, Address value, size_t size);
Result sys_fgetxattr(Thread& thread, int descriptor, Address name, Address value, size_t size);
Result sys_listxattr(Thread& thread, Address path, Address names, size_t size);
Result sys_llistxattr(Thread& thread, Address path, Address names, size_t size);
Result sys_flistxattr(Thread& thread, int descriptor, Address names, size_t size);
Result sys_setxattr(Thread& thread, Address path, Address name, Address value, size_t size,
                    int flags);
Result sys_lsetxattr(Thread& thread, Address path, Address name, Address value, size_t size,
                     int flags);
Result sys_fsetxattr(Thread& thread, int descriptor, Address name, Address value, size_t size,
                     int flags);
Result sys_removexattr(Thread& thread, Address path, Address name);
Result sys_lremovexattr(Thread& thread, Address path, Address name);
Result sys_fremovexattr(Thread& thread, int descriptor, Address name);

// content_calls.cc
Result sys_truncate(Thread& thread, Address path, int64_t size);
Result sys_ftruncate(Thread& thread, int descriptor, int64_t size);
Result sys_fallocate(Thread& thread, int descriptor, int mode, int64_t offset, int64_t length);
Result sys_copy_file_range(Thread& thread, int from, Address from_offset, int to, Address to_offset,
                           size_t size, uint32_t flags);
Result sys_fsync(Thread& thread, int descriptor);
Result sys_syncfs(Thread& thread, int descriptor);
Result sys_sync_file_range(Thread& thread, int descriptor, int64_t offset, int64_t length,
                           uint32_t flags);
Result sys_fadvise64(Thread& thread, int descriptor, int64_t offset, int64_t length, int advice);
Result sys_readahead(Thread& thread, int descriptor, int64_t offset, size_t length);

// watches.cc
Result sys_inotify_init(Thread& thread);
Result sys_inotify_init1(Thread& thread, int flags);
Result sys_inotify_add_watch(Thread& thread, int descriptor, Address path, uint32_t mask);
Result sys_inotify_rm_watch(Thread& thread, int descriptor, int32_t watch);

}  // namespace understudy::runtime::fs
