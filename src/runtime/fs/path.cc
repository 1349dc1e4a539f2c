#include "runtime/fs/path.h"

#include "runtime/fs/closures.h"
#include "runtime/fs/fs.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/made_up_node.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/open_file.h"
#include "runtime/fs/overlay.h"
#include "runtime/fs/permissions.h"
#include "runtime/fs/snapshots.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/process.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime::fs {
namespace {

Ref<Node> as_node(const Ref<Object>& object) {
  return Ref<Node>(static_cast<Node*>(object.get()));
}

class Walk {
 public:
  Walk(Thread& thread, const Lookup& lookup)
      : thread_(thread),
        lookup_(lookup),
        credentials_(lookup.credentials ? *lookup.credentials : thread.credentials),
        root_(root_directory(thread, *thread.process)) {}

  // `start` is needed only for a relative path.
  Place run(const Ref<Node>& start, std::string_view path) {
    rest_ = path;
    Place place{.node = path.starts_with('/') ? root_ : start};
    skip_to_own_descriptor(place);
    for (std::string_view name = take_name(rest_); !name.empty(); name = take_name(rest_)) {
      if (!place.node) fail(ENOENT);
      place.directory = std::move(place.node);
      place.node = step(place.directory, name);
      const bool is_last = rest_.find_first_not_of('/') == std::string_view::npos;
      if (is_last) {
        place.name = name;
        place.ends_in_slash = !rest_.empty();
        if (lookup_.creates_file && place.ends_in_slash && place.has_own_name()) fail(EISDIR);
      }
      if (place.node && place.node->is_link() && (!is_last || follows_last()))
        follow(place, is_last);
    }
    const bool needs_directory = place.ends_in_slash && lookup_.last != LastLink::kName;
    if (needs_directory && place.node && !place.node->is_directory()) fail(ENOTDIR);
    if (place.node) require_visible(thread_, *place.node);
    return place;
  }

 private:
  bool follows_last() const {
    return lookup_.last == LastLink::kFollow || (lookup_.last == LastLink::kKeep && !rest_.empty());
  }

  // Servers that hold files by O_PATH reach them like this in most requests. It spares five steps.
  void skip_to_own_descriptor(Place& place) {
    constexpr std::string_view kFolder = "/proc/self/fd/";
    if (!rest_.starts_with(kFolder) || thread_.process->fs.root) return;
    if (lookup_.last != LastLink::kFollow || lookup_.refuses_links || lookup_.refuses_direct_links)
      return;
    const std::string_view name = rest_.substr(kFolder.size());
    const std::optional<int32_t> number = parse_number(name);
    File* const file = number ? thread_.process->descriptors.find(*number) : nullptr;
    if (!file) return;
    charge_work(kNameWork);
    place = {.node = node_of(*file), .name = std::string(name)};
    rest_ = {};
  }

  Ref<Node> step(const Ref<Node>& directory, std::string_view name) {
    if (!directory->is_directory()) fail(ENOTDIR);
    require_access(credentials_, *directory, X_OK);
    if (name == ".") return directory;
    require_open(thread_, *directory);
    if (name == "..") {
      return directory->key() == root_->key() ? directory : mounts().parent_of(thread_, directory);
    }
    if (name.size() > volume::kLongestName) fail(ENAMETOOLONG);
    charge_work(kNameWork);
    Ref<Node> child = directory->child(thread_, name, {rest_, lookup_.wants_content});
    if (!child || !child->is_directory()) return child;
    Ref<Node> entered = mounts().enter(child);
    VolumeNode* mounted = entered != child ? VolumeNode::from(*entered) : nullptr;
    if (!mounted) return entered;
    for (const Mounts::Mount& mount : mounts().all()) {
      if (mount.root != entered) continue;
      for (const Ref<Node>& guard : mount.guards) require_access(credentials_, *guard, X_OK);
    }
    overlay().follow_host(thread_, *mounted);
    return entered;
  }

  void follow(Place& place, bool is_last) {
    if (++links_ > kMostLinks || lookup_.refuses_links) fail(ELOOP);
    if (is_last) require_may_follow(credentials_, *place.directory, *place.node);
    const Ref<Node> link = std::move(place.node);
    const Ref<Node> directory = std::move(place.directory);
    place.node = link->direct_target(thread_);
    if (place.node) {
      if (lookup_.refuses_direct_links) fail(ELOOP);
      return;
    }
    rest_ = expanded_ = link->target(thread_) + std::string(rest_);
    place.node = rest_.starts_with('/') ? root_ : directory;
  }

  Thread& thread_;
  const Lookup& lookup_;
  const Credentials& credentials_;
  const Ref<Node> root_;
  std::string_view rest_;
  std::string expanded_;  // Backs `rest_` once a link has been followed.
  int links_ = 0;
};

Ref<Node> starting_node(Thread& thread, int descriptor) {
  if (descriptor == AT_FDCWD) return working_directory(thread, *thread.process);
  File* file = find_file_or_path(thread, descriptor);
  if (!file) fail(EBADF);
  return node_of(*file);
}

Ref<Node> once_warm(Thread& thread, Ref<Node> node) {
  if (const VolumeNode* file = VolumeNode::from(*node))
    VolumeNode::await_inode(thread, file->inode());
  require_visible(thread, *node);
  return node;
}

// A folder that is held open follows the host's permissions too.
Ref<Node> as_it_is_now(Thread& thread, Ref<Node> start) {
  if (!start->is_directory()) return start;
  if (VolumeNode* folder = VolumeNode::from(*start)) {
    overlay().follow_host(thread, *folder);
  } else if (start->key().device == Device::kHost) {
    Ref<Node> current = host_cache().find_despite_errors(thread, start->path()).node;
    if (current && current->is_directory()) return current;
  }
  return start;
}

[[noreturn]] void refuse_write(const Place& place) {
  if ((place.node ? place.node : place.directory)->key().device != Device::kHost) fail(EACCES);
  notice(
      "the server was refused a write in {}, which is not replicated; if it needs to write "
      "there, add the folder to `data`, or to `logs` if it holds only logs",
      directory_of(place.path()));
  fail(EROFS);
}

}  // namespace

Lookup lookup_for(int flags, int also) {
  if (flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | also)) fail(EINVAL);
  return {.last = flags & AT_SYMLINK_NOFOLLOW ? LastLink::kKeep : LastLink::kFollow,
          .may_be_empty = (flags & AT_EMPTY_PATH) != 0};
}

Lookup lookup_without_following(int flags) {
  if (flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) fail(EINVAL);
  return {.last = flags & AT_SYMLINK_FOLLOW ? LastLink::kFollow : LastLink::kKeep,
          .may_be_empty = (flags & AT_EMPTY_PATH) != 0};
}

std::string Place::path() const {
  return node ? node->path() : join_path(directory->path(), name);
}

Place resolve(Thread& thread, int directory, std::string_view path, const Lookup& lookup) {
  if (path.empty()) {
    if (!lookup.may_be_empty) fail(ENOENT);
    return {.node = once_warm(thread, starting_node(thread, directory))};
  }
  // A syslog daemon makes this socket, and /dev can hold nothing new.
  if (path == "/dev/log" && !is_jailed(thread)) path = "/run/dev-log";
  const Ref<Node> start =
      path.starts_with('/') ? nullptr : as_it_is_now(thread, starting_node(thread, directory));
  return Walk(thread, lookup).run(start, path);
}

Place resolve(Thread& thread, int directory, Address path, const Lookup& lookup) {
  const bool is_omitted = path == 0 && lookup.may_be_empty;
  return resolve(thread, directory, is_omitted ? "" : guest::read_string(path), lookup);
}

Place resolve_existing(Thread& thread, int directory, Address path, const Lookup& lookup) {
  Place place = resolve(thread, directory, path, lookup);
  if (!place.node) fail(ENOENT);
  return place;
}

Place place_of_descriptor(Thread& thread, int descriptor) {
  File* file = find_file(thread, descriptor);
  if (!file) fail(EBADF);
  return {once_warm(thread, node_of(*file))};
}

Ref<Node> root_directory(Thread& thread, const Process& process) {
  return process.fs.root ? as_node(process.fs.root) : mounts().root(thread);
}

Ref<Node> working_directory(Thread& thread, Process& process) {
  if (process.fs.directory) return as_node(process.fs.directory);
  const std::string& path = process.fs.first_directory;
  try {
    const Place place = Walk(thread, {}).run(nullptr, join_path("/", path) + "/");
    if (!place.node) fail(ENOENT);
    process.fs.directory = place.node;
    return place.node;
  } catch (const CallEnded& ended) {
    if (is_blocked(ended.result) || process.job != kServer) throw;
    notice("the server cannot enter {}: {}; correct `directory`", path,
           std::strerror(-ended.result));
    throw;
  }
}

std::string path_in(const Process& process, const Node& node) {
  std::string path = node.path();
  if (!process.fs.root) return path;
  const std::optional<std::string_view> inside = path_below(as_node(process.fs.root)->path(), path);
  if (!inside) return "(unreachable)" + path;
  return inside->empty() ? "/" : std::string(*inside);
}

VolumeNode& writable_directory(const Place& place) {
  VolumeNode* directory = VolumeNode::from(*place.directory);
  if (!directory) refuse_write(place);
  if (directory->is_read_only()) fail(EROFS);
  // A file of that name would hide them, and the operator would restore from it.
  if (!place.node && place.name == volume::kSnapshotsName && is_data_folder(*directory))
    fail(EPERM);
  return *directory;
}

bool is_writable(const Place& place) {
  if (const VolumeNode* file = VolumeNode::from(*place.node)) return !file->is_read_only();
  if (place.node->is_directory()) return false;
  if (place.has_own_name()) return VolumeNode::from(*place.directory) != nullptr;
  return static_cast<bool>(mounts().folder_over(*place.node));
}

void require_writable(const Place& place) {
  if (is_writable(place)) return;
  if (VolumeNode::from(*place.node)) fail(EROFS);
  refuse_write(place);
}

Ref<VolumeNode> writable_node(Thread& thread, const Place& place) {
  require_writable(place);
  require_open(thread, *place.node);
  if (VolumeNode* node = VolumeNode::from(*place.node)) return Ref<VolumeNode>(node);
  const Place found = place.has_own_name() ? place : overlay().place_of(thread, place.node);
  return overlay().copy_up(thread, writable_directory(found), found.name, *place.node);
}

}  // namespace understudy::runtime::fs
