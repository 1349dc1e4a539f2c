// Making, removing and moving names. Checks come in Linux's order, which decides the error.
#include <cstdio>

#include "runtime/fs/calls.h"
#include "runtime/fs/closures.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

Place resolve_name(Thread& thread, int directory, Address path) {
  return resolve(thread, directory, path, {.last = LastLink::kName});
}

Place resolve_free_name(Thread& thread, int directory, Address path, bool is_directory) {
  Place place = resolve_name(thread, directory, path);
  if (place.node) fail(EEXIST);
  if (place.ends_in_slash && !is_directory) fail(ENOENT);
  return place;
}

Result create(Thread& thread, int directory, Address path, const volume::NewInode& what) {
  const Place place = resolve_free_name(thread, directory, path, S_ISDIR(what.mode));
  create_node(thread, writable_directory(place), place.name, what);
  return 0;
}

// The volume cannot see the host's files that lie beneath.
void require_removable_directory(Thread& thread, Node& directory) {
  if (mounts().is_mount(directory)) fail(EBUSY);
  require_open(thread, directory);
  VolumeNode* folder = VolumeNode::from(directory);
  if (folder && folder->is_past()) fail(EBUSY);
  if (folder && !overlay().entries_from_host(thread, *folder).empty()) fail(ENOTEMPTY);
}

Result remove_file(Thread& thread, const Place& place) {
  if (!place.has_own_name()) return -EISDIR;
  if (!place.node) return -ENOENT;
  VolumeNode* folder = VolumeNode::from(*place.directory);
  VolumeNode& directory = folder && folder->is_rescued() ? *folder : writable_directory(place);
  if (place.ends_in_slash) return place.node->is_directory() ? -EISDIR : -ENOTDIR;
  require_may_remove(thread.credentials, directory, *place.node);
  if (place.node->is_directory()) return -EISDIR;
  overlay().hide_host_name(thread, directory, place.name);
  directory.digest_change({}, place.name);
  if (VolumeNode::from(*place.node))
    checked(store().unlink(directory.inode(), place.name, host.clocks.real()));
  if (directory.is_rescued()) old_versions().note_removed(place.node->key().inode);
  announce_lost_name(*place.node);
  announce_name(directory, place.name, *place.node, IN_DELETE);
  return 0;
}

Result remove_directory(Thread& thread, const Place& place) {
  if (!place.has_own_name()) {
    return !place.directory ? -EBUSY : place.name == "." ? -EINVAL : -ENOTEMPTY;
  }
  if (!place.node) return -ENOENT;
  VolumeNode& directory = writable_directory(place);
  require_may_remove(thread.credentials, directory, *place.node);
  if (!place.node->is_directory()) return -ENOTDIR;
  require_removable_directory(thread, *place.node);
  overlay().hide_host_name(thread, directory, place.name);
  directory.digest_change({}, place.name);
  checked(store().remove_directory(directory.inode(), place.name, host.clocks.real()));
  overlay().directory_removed(*VolumeNode::from(*place.node));
  announce_name(directory, place.name, *place.node, IN_DELETE);
  return 0;
}

// A log's bytes are not in the volume, and the host's files cannot be linked into it.
void require_same_file_system(Node& first, Node& second) {
  const VolumeNode* one = VolumeNode::from(first);
  const VolumeNode* other = VolumeNode::from(second);
  if (first.key().device != second.key().device ||
      (one && (one->is_log() != other->is_log() || one->is_read_only() != other->is_read_only()))) {
    fail(EXDEV);
  }
}

void require_may_move(const Credentials& who, const Place& from, const Place& to) {
  if (!from.node->is_directory()) return;
  if (from.directory != to.directory) require_access(who, *from.node, W_OK);  // For its "..".
  if (mounts().is_at_or_above_mount(*from.node)) fail(EBUSY);
}

// Both directories are in the volume.
bool leads_to(const Place& upper, const Place& lower) {
  return upper.node && upper.node->is_directory() &&
         is_within(lower.directory->key().inode, upper.node->key().inode);
}

void check_rename(Thread& thread, const Place& from, const Place& to, uint32_t flags) {
  const Credentials& who = thread.credentials;
  const bool exchanges = flags & RENAME_EXCHANGE;
  if (!from.node || (exchanges && !to.node)) fail(ENOENT);
  if (to.node && (flags & RENAME_NOREPLACE)) fail(EEXIST);
  if (from.ends_in_slash && !from.node->is_directory()) fail(ENOTDIR);
  if (to.ends_in_slash && !(exchanges ? to.node : from.node)->is_directory()) fail(ENOTDIR);
  if (leads_to(from, to)) fail(EINVAL);
  if (leads_to(to, from)) fail(exchanges ? EINVAL : ENOTEMPTY);
  if (from.node == to.node) return;

  require_may_remove(who, *from.directory, *from.node);
  require_access(who, *to.directory, W_OK | X_OK);
  if (to.node) require_may_remove(who, *to.directory, *to.node);
  const bool replaces = to.node && !exchanges;
  if (replaces && from.node->is_directory() != to.node->is_directory()) {
    fail(to.node->is_directory() ? EISDIR : ENOTDIR);
  }
  require_may_move(who, from, to);
  if (exchanges) require_may_move(who, to, from);
  if (replaces && to.node->is_directory()) require_removable_directory(thread, *to.node);
}

// The directory that a rename would take from scratch to `data`, if there is one.
VolumeNode* leaving_scratch(const Place& from, const Place& to, uint32_t flags) {
  const auto leaves = [](const Place& one, const Place& other) {
    return one.node->is_directory() && is_in_scratch(writable_directory(one).inode()) &&
           !is_in_scratch(writable_directory(other).inode());
  };
  if (leaves(from, to)) return VolumeNode::from(*from.node);
  return (flags & RENAME_EXCHANGE) && leaves(to, from) ? VolumeNode::from(*to.node) : nullptr;
}

void announce_move(const Node& file, const Node& source, std::string_view old_name,
                   const Node& destination, std::string_view new_name) {
  const uint32_t cookie = new_cookie();
  announce_name(source, old_name, file, IN_MOVED_FROM, cookie);
  announce_name(destination, new_name, file, IN_MOVED_TO, cookie);
  announce_to_own_watchers(file, IN_MOVE_SELF);
}

Result rename(Thread& thread, const Place& from, const Place& to, uint32_t flags) {
  if (!from.has_own_name()) return -EBUSY;
  if (!to.has_own_name()) return flags & RENAME_NOREPLACE ? -EEXIST : -EBUSY;
  require_same_file_system(*from.directory, *to.directory);
  VolumeNode& source = writable_directory(from);
  VolumeNode& destination = writable_directory(to);
  check_rename(thread, from, to, flags);
  if (from.node == to.node) return 0;

  const VolumeNode* leaving = leaving_scratch(from, to, flags);
  if (leaving) overlay().require_only_own_files(thread, *leaving);
  const Ref<VolumeNode> moved = writable_node(thread, from);
  const Ref<VolumeNode> swapped = flags & RENAME_EXCHANGE ? writable_node(thread, to) : nullptr;
  overlay().hide_host_name(thread, source, from.name);
  source.digest_change({flags}, from.name);
  destination.digest_change({}, to.name);
  checked(store().rename(source.inode(), from.name, destination.inode(), to.name, flags,
                         host.clocks.real()));
  if (leaving) overlay().take_off_host(*leaving);
  moved->renamed(source, from.name, destination, to.name);
  announce_move(*moved, source, from.name, destination, to.name);
  if (to.node && !swapped) announce_lost_name(*to.node);
  if (swapped) {
    announce_move(*swapped, destination, to.name, source, from.name);
    swapped->renamed(destination, to.name, source, from.name);
  } else if (to.node && to.node->is_directory()) {
    overlay().directory_removed(*VolumeNode::from(*to.node));
  }
  return 0;
}

}  // namespace

Result sys_mkdir(Thread& thread, Address path, uint32_t mode) {
  return sys_mkdirat(thread, AT_FDCWD, path, mode);
}

Result sys_mkdirat(Thread& thread, int directory, Address path, uint32_t mode) {
  return create(thread, directory, path, {.mode = S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX))});
}

Result sys_mknod(Thread& thread, Address path, uint32_t mode, uint32_t device) {
  return sys_mknodat(thread, AT_FDCWD, path, mode, device);
}

Result sys_mknodat(Thread& thread, int directory, Address path, uint32_t mode, uint32_t device) {
  if (!(mode & S_IFMT)) mode |= S_IFREG;
  const bool is_device = S_ISCHR(mode) || S_ISBLK(mode);
  if (S_ISDIR(mode) || (is_device && !thread.credentials.can(CAP_MKNOD))) return -EPERM;
  if (!is_device && !S_ISREG(mode) && !S_ISFIFO(mode) && !S_ISSOCK(mode)) return -EINVAL;
  return create(thread, directory, path,
                {.mode = mode & (S_IFMT | ALLPERMS), .device = is_device ? device : 0});
}

Result sys_symlink(Thread& thread, Address target, Address path) {
  return sys_symlinkat(thread, target, AT_FDCWD, path);
}

Result sys_symlinkat(Thread& thread, Address target, int directory, Address path) {
  const std::string_view text = guest::read_string(target);
  if (text.empty()) return -ENOENT;
  return create(thread, directory, path, {.mode = S_IFLNK | 0777, .target = text});
}

Result sys_link(Thread& thread, Address from, Address to) {
  return sys_linkat(thread, AT_FDCWD, from, AT_FDCWD, to, 0);
}

Result sys_linkat(Thread& thread, int from_directory, Address from, int to_directory, Address to,
                  int flags) {
  const Place source =
      resolve_existing(thread, from_directory, from, lookup_without_following(flags));
  const Place place = resolve_free_name(thread, to_directory, to, false);
  VolumeNode& directory = writable_directory(place);
  const bool needs_copying_up = !VolumeNode::from(*source.node) && is_writable(source);
  require_same_file_system(needs_copying_up ? *mounts().folder_over(*source.node) : *source.node,
                           directory);
  require_may_link(thread.credentials, *source.node);
  require_access(thread.credentials, directory, W_OK | X_OK);
  if (source.node->is_directory()) return -EPERM;
  const Ref<VolumeNode> file = writable_node(thread, source);
  if (file->attributes().links == 0 && !file->awaits_name()) return -ENOENT;
  directory.digest_change({file->inode()}, place.name);
  if (source.directory && VolumeNode::from(*source.directory))
    store().count_ahead(source.directory->key().inode, file->inode());
  const Growth growth(directory, 0, file->attributes().uid);
  checked(store().link(file->inode(), directory.inode(), place.name, host.clocks.real()));
  file->set_awaits_name(false);
  announce_to_own_watchers(*file, IN_ATTRIB);
  announce_name(directory, place.name, *file, IN_CREATE);
  return 0;
}

Result sys_unlink(Thread& thread, Address path) {
  return sys_unlinkat(thread, AT_FDCWD, path, 0);
}

Result sys_rmdir(Thread& thread, Address path) {
  return sys_unlinkat(thread, AT_FDCWD, path, AT_REMOVEDIR);
}

Result sys_unlinkat(Thread& thread, int directory, Address path, int flags) {
  if (flags & ~AT_REMOVEDIR) return -EINVAL;
  const Place place = resolve_name(thread, directory, path);
  return flags & AT_REMOVEDIR ? remove_directory(thread, place) : remove_file(thread, place);
}

Result sys_rename(Thread& thread, Address from, Address to) {
  return sys_renameat2(thread, AT_FDCWD, from, AT_FDCWD, to, 0);
}

Result sys_renameat(Thread& thread, int from_directory, Address from, int to_directory,
                    Address to) {
  return sys_renameat2(thread, from_directory, from, to_directory, to, 0);
}

Result sys_renameat2(Thread& thread, int from_directory, Address from, int to_directory, Address to,
                     uint32_t flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) return -EINVAL;
  const Place source = resolve_name(thread, from_directory, from);
  return rename(thread, source, resolve_name(thread, to_directory, to), flags);
}

}  // namespace understudy::runtime::fs
