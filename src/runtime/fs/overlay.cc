#include "runtime/fs/overlay.h"

#include <dirent.h>

#include <climits>

#include "base/hash.h"
#include "runtime/fs/acl.h"
#include "runtime/fs/data_ways.h"
#include "runtime/fs/growth.h"
#include "runtime/fs/host_cache.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/open_file.h"
#include "runtime/fs/watches.h"
#include "runtime/host/host.h"
#include "volume/data_folders.h"

namespace understudy::runtime::fs {
namespace {

bool copy_content(const Node& from, Inode to) {
  Bytes chunk(kHostPieceSize);
  for (uint64_t offset = 0;;) {
    const size_t count = from.read(offset, chunk);
    if (count == 0) return true;
    offset += count;
    const int64_t written = store().write(to, offset - count, ByteView(chunk).first(count), {});
    if (written != static_cast<int64_t>(count)) return false;
  }
}

uint64_t hash_of_facts(const Node& file) {
  Attributes facts = file.attributes();
  facts.changed = {};
  return hash_of(encode(facts), hash_of(encode(file.xattrs())));
}

uint64_t hash_of_content(const Node& file) {
  Bytes chunk(kHostPieceSize);
  uint64_t hash = 0;
  for (uint64_t offset = 0; offset < file.attributes().size; offset += chunk.size()) {
    hash = hash_of(ByteView(chunk).first(file.read(offset, chunk)), hash);
  }
  return hash;
}

}  // namespace

Overlay& overlay() {
  static auto* const instance = new Overlay;
  return *instance;
}

void Overlay::lay_over(VolumeNode& directory, std::string host_path) {
  beneath_[directory.inode()].path = std::move(host_path);
}

void Overlay::lay_tree_over(VolumeNode& directory, const std::string& host_path) {
  if (lies_over_host(directory)) return lay_over(directory, host_path);
  // A directory with no record lies over its own name, if it has one.
  std::vector<std::pair<Inode, std::string>> waiting{{directory.inode(), host_path}};
  while (!waiting.empty()) {
    const Inode inode = waiting.back().first;
    const std::optional<volume::Mirror> recorded = volume::recorded_mirror(store(), inode);
    volume::Mirror mirror = recorded.value_or(volume::Mirror{waiting.back().second});
    waiting.pop_back();
    if (inode == directory.inode()) mirror.path = host_path;
    store().list(inode, 0, [&](const volume::Listed& item) {
      if (item.type == DT_DIR && item.name != "." && item.name != "..") {
        const bool shows_host = !mirror.path.empty() && !mirror.hidden.contains(item.name) &&
                                mirror.path.size() + item.name.size() + 1 < PATH_MAX;
        waiting.emplace_back(item.inode, shows_host ? join_path(mirror.path, item.name) : "");
      }
      return true;
    });
    if (mirror.path.empty()) continue;
    beneath_[inode] = {.path = std::move(mirror.path),
                       .ownership = std::move(mirror.ownership),
                       .hidden = std::move(mirror.hidden),
                       .is_unrecorded = !recorded && !volume::looks_like_a_way(store(), inode)};
  }
}

void Overlay::record(Inode directory) const {
  const Beneath& lower = beneath_.at(directory);
  without_limit([&] {
    if (volume::record_mirror(store(), directory, {lower.path, lower.ownership, lower.hidden}) <
        0) {
      notice(
          "the server has removed too many of the host's names in {} to record: the latest would "
          "show again after an upgrade or a restore",
          lower.path);
    }
  });
}

Overlay::Beneath* Overlay::beneath(const VolumeNode& directory) {
  const auto found = beneath_.find(directory.inode());
  return found == beneath_.end() ? nullptr : &found->second;
}

// With the listing at hand, the host need not be asked about each temporary name.
Ref<HostNode> Overlay::find_listed(Thread& thread, const Beneath& beneath) {
  if (beneath.is_usurped) return nullptr;
  // Otherwise it would seem empty.
  host_cache().fail_if_covered(thread, beneath.path);
  const Ref<HostNode> directory = host_cache().find_readable(thread, beneath.path);
  if (!directory || !directory->is_directory()) return nullptr;
  return host_cache().fetch(thread, beneath.path);
}

Ref<HostNode> Overlay::find_child(Thread& thread, const Beneath& beneath, std::string_view name,
                                  const Ahead& ahead) {
  if (beneath.hidden.contains(name)) return nullptr;
  const Ref<HostNode> directory = find_listed(thread, beneath);
  if (!directory) return nullptr;
  const std::string path = join_path(beneath.path, name);
  // The replica may be unable to look inside, which is no reason to refuse the server new files.
  if (directory->content_error() == EACCES) return host_cache().find_readable(thread, path);
  return host_cache().find(thread, path, ahead);
}

Ref<Node> Overlay::child_from_host(Thread& thread, VolumeNode& directory, std::string_view name,
                                   const Ahead& ahead) {
  const Beneath* lower = beneath(directory);
  const Ref<HostNode> found = lower ? find_child(thread, *lower, name, ahead) : nullptr;
  if (found && found->is_directory()) return copy_directory(thread, directory, name, *found);
  return found;
}

std::vector<DirectoryEntry> Overlay::entries_from_host(Thread& thread, VolumeNode& directory) {
  const Beneath* lower = beneath(directory);
  const Ref<HostNode> listed = lower ? find_listed(thread, *lower) : nullptr;
  if (!listed || !listed->listing()) return {};
  remove_gone_children(thread, directory, *listed);
  std::vector<DirectoryEntry> entries = listed->entries(thread);
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    return lower->hidden.contains(entry.name) || store().lookup(directory.inode(), entry.name) > 0;
  });
  return entries;
}

Ref<VolumeNode> Overlay::copy_directory(Thread& thread, VolumeNode& parent, std::string_view name,
                                        const HostNode& original) {
  const Attributes before = parent.attributes();
  int64_t inode = 0;
  without_limit(
      [&] { inode = store().create(parent.inode(), name, {.mode = S_IFDIR}, host.clocks.real()); });
  Ref<VolumeNode> copy = parent.named(checked(inode), name);
  // Only its time of birth is its own, since a file handle depends on that.
  const FileTime modified = original.facts().modified;
  store().change(inode, {.accessed = modified, .modified = modified}, modified);
  store().change(parent.inode(), {.modified = before.modified}, before.changed);
  lay_over(*copy, original.path());
  beneath(*copy)->machine = original.facts().machine;
  beneath(*copy)->file = original.facts().file;
  follow_host(thread, *copy);
  return copy;
}

void Overlay::stand_in(const VolumeNode& parent, std::string_view name, VolumeNode& directory) {
  const Beneath* upper = beneath(parent);
  if (!upper) return;
  const std::string path = join_path(upper->path, name);
  lay_over(directory, path);
  take_permissions(directory, stand_in_for(path));
}

// A host that cannot say does not keep the server from its own files.
void Overlay::follow_host(Thread& thread, VolumeNode& directory) {
  Beneath* lower = beneath(directory);
  if (!lower) return;
  host_cache().await_recheck_after_outage(thread);
  if (lower->generation == host_cache().generation()) return;
  const auto [original, error] = host_cache().find_despite_errors(thread, lower->path);
  lower->generation = host_cache().generation();
  const bool is_gone = original ? !original->is_directory() : error == ENOENT || error == ENOTDIR;
  lower->is_gone = is_gone && lower->machine == host_cache().machine();
  if (!original || is_gone || original->is_made_up()) return;

  lower->is_usurped = is_usurped(directory, original->facts());
  if (lower->is_usurped) {
    return notice(
        "the host's {} is another user's than the server's folder of that name, and is ignored; "
        "to join them, give both the same owner",
        lower->path);
  }
  lower->file = original->facts().file;
  if (lower->machine != 0) lower->machine = original->facts().machine;
  take_permissions(directory, original->facts());
  take_default_acl(directory, original->facts());
}

// In a folder like /tmp, anyone can take a name that is free on the host.
bool Overlay::is_usurped(const VolumeNode& directory, const HostFacts& facts) const {
  const Attributes own = directory.attributes();
  if (own.links == 0) return false;
  const auto upper = beneath_.find(own.parent);
  if (upper != beneath_.end() && upper->second.is_usurped) return true;
  const Beneath& lower = beneath_.at(directory.inode());
  if (facts.file == lower.file || facts.uid == 0 || facts.uid == own.uid ||
      facts.uid == lower.ownership.uid) {
    return false;
  }
  const Attributes above = store().attributes(own.parent);
  if (above.uid == 0 && !(above.mode & (S_IWGRP | S_IWOTH))) return false;
  return !is_plain_copy(directory.inode()) || has_files_below(directory.inode());
}

// One that the server has set stays.
void Overlay::take_default_acl(VolumeNode& directory, const HostFacts& facts) {
  const auto list_in = [](Xattrs xattrs) { return xattrs[std::string(kDefaultAcl)]; };
  const Bytes list = list_in(facts.folder_xattrs.value);
  const Bytes last = std::exchange(beneath(directory)->default_acl, list);
  if (list == last || list_in(directory.xattrs()) != last) return;
  copy_attribute(directory.inode(), kDefaultAcl, list);
}

void Overlay::take_permissions(VolumeNode& directory, const HostFacts& facts) {
  const Ownership ownership{facts.mode & ALLPERMS, facts.uid, facts.gid, facts.access_acl};
  Beneath& lower = *beneath(directory);
  const bool keeps_own = std::exchange(lower.is_unrecorded, false);
  if (std::exchange(lower.ownership, ownership) == ownership) return;
  if (!keeps_own) set_ownership(directory.inode(), ownership);
  record(directory.inode());
}

// It is where it was found, and has the host's permissions.
bool Overlay::is_plain_copy(Inode directory) const {
  const Attributes facts = store().attributes(directory);
  const auto lower = beneath_.find(directory);
  const auto upper = beneath_.find(facts.parent);
  if (lower == beneath_.end() || upper == beneath_.end() || lower->second.machine == 0)
    return false;
  const std::string& path = lower->second.path;
  const Ownership& hosts = lower->second.ownership;
  return directory_of(path) == upper->second.path &&
         store().lookup(facts.parent, last_name_of(path)) == static_cast<int64_t>(directory) &&
         std::tuple(facts.mode & ALLPERMS, facts.uid, facts.gid) ==
             std::tie(hosts.mode, hosts.uid, hosts.gid);
}

bool Overlay::remove_if_gone(const VolumeNode& directory) {
  const Beneath* lower = beneath(directory);
  if (!lower || !lower->is_gone || mounts().is_at_or_above_mount(directory)) return false;
  std::vector<Inode> copies;
  bool is_untouched = true;
  for_each_directory(directory.inode(), [&](Inode inode) {
    copies.push_back(inode);
    return is_untouched = is_plain_copy(inode) && !has_files(inode);
  });
  if (!is_untouched) return false;
  for (auto copy = copies.rbegin(); copy != copies.rend(); ++copy) {
    const std::string path = std::move(beneath_.extract(*copy).mapped().path);
    store().remove_directory(store().attributes(*copy).parent, last_name_of(path),
                             host.clocks.real());
  }
  return true;
}

void Overlay::remove_gone_children(Thread& thread, VolumeNode& directory, const HostNode& listed) {
  std::vector<std::string> names;
  store().list(directory.inode(), 0, [&](const volume::Listed& item) {
    const auto lower = beneath_.find(item.inode);
    if (item.name != "." && item.name != ".." && lower != beneath_.end() &&
        lower->second.machine != 0 && listed.listed_type(item.name) != DT_DIR) {
      names.emplace_back(item.name);
    }
    return true;
  });
  for (const std::string& name : names) directory.child(thread, name, {});
}

// Several folders may lie over one of the host's. The last one that was mounted hides the others.
Place Overlay::place_of(Thread& thread, const Ref<Node>& file) {
  const std::string path = file->path();
  const std::string name(last_name_of(path));
  for (auto lower = beneath_.rbegin(); lower != beneath_.rend(); ++lower) {
    if (lower->second.path != directory_of(path)) continue;
    const Ref<VolumeNode> directory = mounts().visible_directory(lower->first);
    const Ref<Node> found = directory ? directory->child(thread, name, {}) : nullptr;
    if (found && found->key() == file->key()) return {found, directory, name};
    if (directory) break;
  }
  return {file, mounts().folder_over(*file)};
}

Ref<VolumeNode> Overlay::copy_up(Thread& thread, VolumeNode& directory, std::string_view name,
                                 Node& file) {
  const bool has_content = file.is_regular() && !directory.is_log();
  const Ref<HostNode> original(
      static_cast<HostNode*>(has_content ? file.with_content(thread).get() : &file));
  const std::set<Mapping*> mappings = OpenFile::mappings_of(*original);
  if (mappings.size() > 1) {
    notice(
        "the server cannot change the host's file {} while it has several versions of it mapped; "
        "put its folder in `data`",
        file.path());
    fail(ETXTBSY);
  }
  const HostFacts& facts = original->facts();
  const Duration now = host.clocks.real();
  const volume::NewInode what{
      .mode = facts.mode, .uid = facts.uid, .gid = facts.gid, .target = facts.target};
  const Growth growth(directory, facts.size, facts.uid);
  const Inode inode = checked(name.empty() ? store().create_unnamed(what, now)
                                           : store().create(directory.inode(), name, what, now));
  const std::string path = file.path();
  Ref<VolumeNode> copy = directory.named(inode, name.empty() ? last_name_of(path) : name);
  if (has_content && !copy_content(*original, inode)) {
    if (!name.empty()) store().unlink(directory.inode(), name, now);
    fail(ENOSPC);
  }
  copy_attribute(inode, kAccessAcl, facts.access_acl);
  store().change(inode, {.modified = facts.modified}, now);
  OpenFile::share_locks(*original, copy);
  if (!name.empty()) move_watches(watched_host_file(path), copy->key());
  if (copy->is_log()) return copy;  // Whoever reads the host's log keeps its content.
  if (has_content && !name.empty()) {
    fresh_copies_[inode] = {directory.inode(), path, hash_of_facts(*copy), hash_of_content(*copy)};
  }
  OpenFile::move_to_copy(*original, copy);
  for (Mapping* mapping : mappings) mapping->follow_copy(copy);
  return copy;
}

void Overlay::drop_if_unchanged(const VolumeNode& file) {
  const auto fresh = fresh_copies_.extract(file.inode());
  if (!fresh) return;
  const auto& [directory, path, facts_hash, content_hash] = fresh.mapped();
  const std::string name(last_name_of(path));
  const auto lower = beneath_.find(directory);
  if (lower == beneath_.end() || hash_of_facts(file) != facts_hash ||
      store().lookup(directory, name) != static_cast<int64_t>(file.inode()) ||
      hash_of_content(file) != content_hash) {
    return;
  }
  const Attributes folder = store().attributes(directory);
  store().unlink(directory, name, folder.changed);
  store().change(directory, {.modified = folder.modified}, folder.changed);
  if (lower->second.hidden.erase(name) > 0) record(directory);
  move_watches(file.key(), watched_host_file(path));
}

void Overlay::require_only_own_files(Thread& thread, const VolumeNode& top) {
  for_each_directory(top.inode(), [&](Inode inode) {
    const Ref<VolumeNode> directory = VolumeNode::of(inode, false);
    const Beneath* lower = beneath(*directory);
    const Ref<HostNode> listed = lower ? find_listed(thread, *lower) : nullptr;
    if (listed && (!listed->listing() || !entries_from_host(thread, *directory).empty()))
      fail(EXDEV);
    return true;
  });
}

void Overlay::take_off_host(const VolumeNode& top) {
  for_each_directory(top.inode(), [&](Inode inode) {
    beneath_.erase(inode);
    without_limit([&] {
      const int result =
          store().remove_xattr(inode, volume::kMirrorAttribute, store().attributes(inode).changed);
      INVARIANT(result == 0 || result == -ENODATA);
    });
    return true;
  });
}

void Overlay::hide_host_name(Thread& thread, VolumeNode& directory, std::string_view name) {
  Beneath* lower = beneath(directory);
  if (!lower || !find_listed(thread, *lower)) return;
  if (!host_cache().find_readable(thread, join_path(lower->path, name))) return;
  if (lower->hidden.emplace(name).second) record(directory.inode());
}

}  // namespace understudy::runtime::fs
