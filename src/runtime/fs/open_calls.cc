// Opening files, and a process's place in the tree.
#include <linux/openat2.h>
#include <sys/mman.h>

#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/directory_file.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/handles.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/regular_file.h"
#include "runtime/fs/traffic.h"
#include "runtime/fs/truncation.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/io/pipe.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime::fs {
namespace {

constexpr int kLargeFile = 0100000;  // The C library defines O_LARGEFILE as zero.
constexpr int kUnnamed = O_TMPFILE & ~O_DIRECTORY;
constexpr int kPathFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
constexpr int kStatusFlags = O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_ASYNC | O_DIRECT |
                             O_NOATIME | O_NOFOLLOW | O_TMPFILE | kLargeFile;
constexpr int kAllFlags = kStatusFlags | kPathFlags | O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC;
constexpr size_t kLongestMemoryName = 250;

int status_flags(int flags) {
  return (flags & kStatusFlags) | kLargeFile;
}

int access_for(int flags) {
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY || (flags & O_TRUNC) ? W_OK : 0);
}

Ref<File> open_new(Thread& thread, const Place& place, int flags, uint32_t mode) {
  return create_node(thread, writable_directory(place), place.name, {.mode = S_IFREG | mode})
      ->open(thread, status_flags(flags));
}

Ref<File> open_unnamed(Thread& thread, const Place& place, int flags, uint32_t mode) {
  require_open(thread, *place.node);
  VolumeNode& directory = writable_directory({.directory = place.node, .name = "#"});
  const Ref<VolumeNode> file = create_node(thread, directory, "", {.mode = S_IFREG | mode});
  file->set_awaits_name(!(flags & O_EXCL));
  return file->open(thread, status_flags(flags));
}

// fs.protected_regular and protected_fifos: in /tmp, a program that means to create a file must not
// get one that another user has planted.
void require_not_planted(const Credentials& who, const Place& place) {
  if (!place.directory) return;
  const uint32_t shared = S_IWOTH | (place.node->is_regular() ? S_IWGRP : 0);
  const Attributes folder = place.directory->attributes();
  if (!(folder.mode & S_ISVTX) || !(folder.mode & shared)) return;
  const uint32_t owner = place.node->attributes().uid;
  if (owner != folder.uid && owner != who.uid.file) fail(EACCES);
}

Ref<Node> prepare_to_write(Thread& thread, const Place& place, int flags) {
  require_not_running(*place.node);
  const Ref<VolumeNode> file = writable_node(thread, place);
  if (flags & O_TRUNC) {
    thread.call.deadline.reset();
    const int mode = flags & O_ACCMODE;
    checked(empty_file(thread, *file,
                       mode == O_WRONLY || mode == O_RDWR ? Emptier::kSaver : Emptier::kNoWriter));
  }
  return file;
}

Ref<File> open_existing(Thread& thread, const Place& place, int flags) {
  const Credentials& who = thread.credentials;
  const int wanted = access_for(flags);
  const bool writes_file = (wanted & W_OK) && place.node->is_regular();
  if (place.node->is_link()) fail(ELOOP);
  if (place.node->is_directory() && ((wanted & W_OK) || (flags & O_CREAT))) fail(EISDIR);
  if (flags & O_CREAT) require_not_planted(who, place);
  if (writes_file) require_writable(place);
  require_access(who, *place.node, wanted);
  if ((flags & O_NOATIME) && !acts_as_owner(who, place.node->attributes())) fail(EPERM);

  const Ref<Node> node =
      writes_file ? prepare_to_write(thread, place, flags) : place.node->with_content(thread);
  // After a reload this may be a newer file than the one that was checked.
  if (node != place.node) require_access(who, *node, wanted);
  return node->open(thread, status_flags(flags));
}

// `find` takes a Lookup, and returns the Place.
Result open_found(Thread& thread, int flags, uint32_t mode, Lookup lookup, const auto& find) {
  // A wait at a named pipe goes on with that pipe, whatever has become of its name.
  if (thread.call.file) {
    return install_file(thread, open_named_pipe(thread, {}, flags), (flags & O_CLOEXEC) != 0);
  }
  // O_TRUNC has let other threads run. It has changed nothing yet, so the call begins again.
  if (thread.call.count) thread.call.deadline.reset();
  if (flags & O_PATH) flags &= kPathFlags;
  if ((flags & O_CREAT) && (flags & O_DIRECTORY)) return -EINVAL;
  if ((flags & kUnnamed) && (!(flags & O_DIRECTORY) || (flags & O_ACCMODE) == O_RDONLY)) {
    return -EINVAL;
  }
  if (!has_free_descriptor(thread)) return -EMFILE;
  const bool is_exclusive = (flags & O_CREAT) && (flags & O_EXCL);
  if (flags & O_NOFOLLOW) lookup.last = LastLink::kKeep;
  if (is_exclusive) lookup.last = LastLink::kName;
  lookup.creates_file = (flags & O_CREAT) != 0;
  lookup.wants_content = !(flags & O_PATH) && access_for(flags) == R_OK;

  const Place place = find(lookup);
  if (!place.node && !(flags & O_CREAT)) return -ENOENT;
  if (place.node && is_exclusive) return -EEXIST;
  if ((flags & O_DIRECTORY) && !place.node->is_directory()) return -ENOTDIR;
  Ref<File> file = !place.node        ? open_new(thread, place, flags, mode & ALLPERMS)
                   : flags & O_PATH   ? make<PathFile>(place.node, flags & ~O_CLOEXEC)
                   : flags & kUnnamed ? open_unnamed(thread, place, flags, mode & ALLPERMS)
                                      : open_existing(thread, place, flags);
  auto* regular = file->may_write() ? dynamic_cast<RegularFile*>(file.get()) : nullptr;
  if (regular) regular->count_as_writer(flags);
  if (const auto* opened = flags & O_PATH ? nullptr : dynamic_cast<OpenFile*>(file.get())) {
    place_for_traffic(opened->node());
    count_traffic(thread, opened->node());
  }
  return install_file(thread, std::move(file), (flags & O_CLOEXEC) != 0);
}

Result open_at(Thread& thread, int directory, Address path, int flags, uint32_t mode,
               const Lookup& lookup) {
  return open_found(thread, flags, mode, lookup,
                    [&](const Lookup& how) { return resolve(thread, directory, path, how); });
}

Ref<Node> enterable(const Thread& thread, Ref<Node> node) {
  if (!node->is_directory()) fail(ENOTDIR);
  require_access(thread.credentials, *node, X_OK);
  return node;
}

Result list_directory(Thread& thread, int descriptor, DirectoryFile::Layout layout, Address buffer,
                      uint32_t size) {
  OpenFile& file = open_file_at(thread, descriptor, ENOTDIR);
  if (!file.node().is_directory()) return -ENOTDIR;
  const Result count =
      static_cast<DirectoryFile&>(file).read_entries(thread, layout, guest::writable(buffer, size));
  return announce_unless_failed(count, file.node(), IN_ACCESS);
}

}  // namespace

Result sys_open(Thread& thread, Address path, int flags, uint32_t mode) {
  return open_at(thread, AT_FDCWD, path, flags, mode, {});
}

Result sys_creat(Thread& thread, Address path, uint32_t mode) {
  return open_at(thread, AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode, {});
}

Result sys_openat(Thread& thread, int directory, Address path, int flags, uint32_t mode) {
  return open_at(thread, directory, path, flags, mode, {});
}

Result sys_openat2(Thread& thread, int directory, Address path, Address how, size_t size) {
  if (size != sizeof(open_how)) return size < sizeof(open_how) ? -EINVAL : -E2BIG;
  const auto [flags, mode, restrictions] = guest::read<open_how>(how);
  const uint64_t allowed_mode = flags & (O_CREAT | kUnnamed) ? ALLPERMS : 0;
  const uint64_t allowed_flags = flags & O_PATH ? kPathFlags : kAllFlags;
  if ((flags & ~allowed_flags) || (mode & ~allowed_mode)) return -EINVAL;
  if (restrictions & ~uint64_t{RESOLVE_NO_SYMLINKS | RESOLVE_NO_MAGICLINKS}) {
    return unsupported(ENOSYS, "openat2 with the restrictions {:#x}", restrictions);
  }
  return open_at(thread, directory, path, flags, mode,
                 {.refuses_links = (restrictions & RESOLVE_NO_SYMLINKS) != 0,
                  .refuses_direct_links = (restrictions & RESOLVE_NO_MAGICLINKS) != 0});
}

Result sys_open_by_handle_at(Thread& thread, int mount, Address handle, int flags) {
  return open_found(thread, flags, 0, {}, [&](const Lookup&) {
    Place place{resolve_handle(thread, mount, handle)};
    if (place.node->is_link() && !(flags & O_PATH)) fail(ELOOP);  // Before any other complaint.
    return place;
  });
}

Result sys_memfd_create(Thread& thread, Address name, uint32_t flags) {
  if (flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) return -EINVAL;
  const std::string_view label = guest::read_string(name, kLongestMemoryName, EINVAL);
  const Credentials& who = thread.credentials;
  const Growth growth(*VolumeNode::of(volume::kRootInode, false), 0, who.uid.file);
  const Inode inode = checked(store().create_unnamed(
      {.mode = S_IFREG | 0777, .uid = who.uid.file, .gid = who.gid.file}, host.clocks.real(),
      find_directory(std::string(volume::kScratchRoot) + "/dev/shm")));
  const Ref<VolumeNode> node = VolumeNode::of(inode, false);
  node->set_name(nullptr, fmt::format("memfd:{}", label));
  return install_file(thread, node->open(thread, status_flags(O_RDWR)), flags & MFD_CLOEXEC);
}

Result sys_getdents(Thread& thread, int descriptor, Address buffer, uint32_t size) {
  return list_directory(thread, descriptor, DirectoryFile::Layout::kTypeLast, buffer, size);
}

Result sys_getdents64(Thread& thread, int descriptor, Address buffer, uint32_t size) {
  return list_directory(thread, descriptor, DirectoryFile::Layout::kTypeFirst, buffer, size);
}

Result sys_getcwd(Thread& thread, Address buffer, size_t size) {
  const Ref<Node> directory = working_directory(thread, *thread.process);
  if (const VolumeNode* own = VolumeNode::from(*directory)) own->await_path(thread);
  if (directory->attributes().links == 0) return -ENOENT;
  const std::string path = path_in(*thread.process, *directory) + '\0';
  if (path.size() > size) return -ERANGE;
  guest::write_bytes(buffer, bytes_of(path));
  return path.size();
}

Result sys_chdir(Thread& thread, Address path) {
  thread.process->fs.directory =
      enterable(thread, resolve_existing(thread, AT_FDCWD, path, {}).node);
  return 0;
}

Result sys_fchdir(Thread& thread, int descriptor) {
  File* file = find_file_or_path(thread, descriptor);
  if (!file) return -EBADF;
  thread.process->fs.directory = enterable(thread, node_of(*file));
  return 0;
}

Result sys_chroot(Thread& thread, Address path) {
  const Ref<Node> root = enterable(thread, resolve_existing(thread, AT_FDCWD, path, {}).node);
  if (!thread.credentials.can(CAP_SYS_CHROOT)) return -EPERM;
  thread.process->fs.root = root;
  return 0;
}

Result sys_umask(Thread& thread, uint32_t mask) {
  return std::exchange(thread.process->fs.umask, mask & ACCESSPERMS);
}

}  // namespace understudy::runtime::fs
