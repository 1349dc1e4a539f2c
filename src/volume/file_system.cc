// The file system's names and the lives of its inodes.
#include "volume/file_system.h"

#include <dirent.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>
#include <unordered_set>

#include "base/codec.h"
#include "base/hash.h"
#include "volume/directory.h"
#include "volume/inode_table.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kFirstEntryOffset = 2;     // After "." and "..".
constexpr uint64_t kMostLostNumbers = 65536;  // That one new file passes over.

constexpr size_t kMostChangesListed = 4096;
constexpr uint64_t kMostLeavingScratch = 65536;  // Names, in one rename.

bool is_dots(std::string_view name) {
  return name == "." || name == "..";
}

int check_target(const NewInode& what) {
  if (!S_ISLNK(what.mode)) return 0;
  if (what.target.empty()) return -ENOENT;
  return what.target.size() < PATH_MAX ? 0 : -ENAMETOOLONG;
}

}  // namespace

FileSystem::FileSystem(Store& store, ByteView header) : store_(store) {
  if (!header.empty()) {
    header_ = decode<Header>(header);
    return;
  }
  add_inode({.mode = S_IFDIR | 0755}, kRootInode, {});
  InodeRecord root = record_of(kRootInode);
  root.attributes.links = 2;
  save_record(kRootInode, root);
}

uint64_t FileSystem::changes() const {
  return store_.edits() + header_.quotas.edits() + header_.history.edits();
}

std::vector<Inode> FileSystem::take_changed() {
  if (changed_.size() == kMostChangesListed) changed_.clear();
  return std::exchange(changed_, {});
}

Bytes FileSystem::save() const {
  Header header = header_;
  for (const auto& [file, earmark] : earmarks_) header.quotas.tally().count(earmark, -1);
  return encode(header);
}

FileSystem::Found& FileSystem::slot_for(Inode directory, std::string_view name) {
  return found_[hash_of(bytes_of(name), directory) % found_.size()];
}

const InodeRecord& FileSystem::record_of(Inode inode) {
  Decoded& decoded = slot_for(inode);
  if (decoded.inode != inode) decoded = {inode, load_inode(store_, inode)};
  return decoded.record;
}

void FileSystem::note_change(Inode inode) {
  if (changed_.empty() || (changed_.back() != inode && changed_.size() < kMostChangesListed)) {
    changed_.push_back(inode);
  }
}

void FileSystem::save_record(Inode inode, const InodeRecord& record) {
  note_change(inode);
  const bool is_counted = quotas().are_used();
  const bool has_earmark = earmarks_.contains(inode);
  const bool needs_old =
      has_earmark || (is_counted && (slot_for(inode).inode == inode || exists(inode)));
  const InodeRecord before = needs_old ? record_of(inode) : InodeRecord();
  save_inode(store_, inode, record);
  if (is_counted) header_.quotas.tally().follow(before, record);
  if (has_earmark) follow_earmark(inode, before, record);
  slot_for(inode) = {inode, record};
}

Portion FileSystem::portion_to_look_up(Inode directory, std::string_view name) {
  if (tag_of(directory) == kListTag) return {};
  Directory names(store_, directory);
  return names.portion_at(names.position_of(bytes_of(name)), 1,
                          record_of(version_of(directory)).entries);
}

Portion FileSystem::portion_to_list(Inode directory, uint64_t offset, uint64_t names) {
  if (tag_of(directory) == kListTag) return {};
  return Directory(store_, directory)
      .portion_at(std::max(offset, kFirstEntryOffset) - kFirstEntryOffset, names,
                  record_of(version_of(directory)).entries);
}

Portion FileSystem::portion_of_xattrs(Inode inode) {
  const Inode holder = holder_of_xattrs(inode);
  return Portion::of_content(xattr_object(holder), 0,
                             holder != 0 ? record_of(holder).xattr_bytes : 0);
}

void FileSystem::set_lost(std::vector<BlockName> blocks) {
  store_.tree().set_lost(std::move(blocks));
  std::ranges::fill(found_, Found());
  std::ranges::fill(decoded_, Decoded());
}

std::vector<BlockName> FileSystem::lost() const {
  return store_.tree().lost();
}

bool FileSystem::has_own_blocks_intact(Inode inode) const {
  const Tree& tree = store_.tree();
  if (!tree.has_losses()) return true;
  const Place record = record_place(inode);
  return tree.next_lost(record.object, record.block) != record.block &&
         tree.has_whole_index(inode) && tree.has_whole_index(xattr_object(inode));
}

bool FileSystem::is_intact(Inode inode) try {
  if (!store_.tree().has_losses()) return true;
  inode = version_of(inode);
  if (!has_own_blocks_intact(inode)) return false;
  const Lineage lineage = record_of(inode).lineage;
  if (lineage.newer != 0 && !has_own_blocks_intact(lineage.newer)) return false;
  for (Inode older = lineage.older; older != 0;
       older = is_orphan(older) ? record_of(older).lineage.older : 0) {
    if (!has_own_blocks_intact(older)) return false;
  }
  return true;
} catch (const Lost&) {
  return false;
}

bool FileSystem::is_intact(Inode file, uint64_t offset, uint64_t length) try {
  if (!store_.tree().has_losses()) return true;
  const auto is_whole = [this](const Whereabouts::Run& run) {
    return store_.tree().next_lost(run.stored.object, run.stored.block) >=
           run.stored.block + run.count;
  };
  return is_intact(file) &&
         std::ranges::all_of(
             whereabouts_of(file).runs(offset / kBlockSize, blocks_for(offset + length)), is_whole);
} catch (const Lost&) {
  return false;
}

// A change that begins or ends within a block needs the rest of it.
void FileSystem::require_intact(Inode inode, std::initializer_list<uint64_t> edges) {
  if (!store_.tree().has_losses()) return;
  const auto cuts_a_loss = [&](uint64_t at) {
    return at % kBlockSize != 0 && !is_intact(inode, at, 1);
  };
  if (!is_intact(inode) || std::ranges::any_of(edges, cuts_a_loss)) throw Lost();
}

int64_t FileSystem::lookup(Inode directory, std::string_view name) {
  Found& found = slot_for(directory, name);
  if (found.directory == directory && found.name == name) return found.inode;
  const Attributes parent = attributes(directory);
  if (!S_ISDIR(parent.mode)) return -ENOTDIR;
  if (name == ".") return directory;
  // A removed directory's parent may be gone too.
  if (parent.links == 0) return -ENOENT;
  if (name == "..") return parent.parent;
  if (name.size() > kLongestName) return -ENAMETOOLONG;
  if (tag_of(directory) == kListTag) {
    const std::optional<SnapshotNumber> number = history().named(name);
    if (!number || !history().snapshots.at(*number).tops.contains(parent.parent)) return -ENOENT;
    return parent.parent | tag_for(*number);
  }
  const std::optional<Inode> inode = names_of(directory).find(name);
  if (!inode) return -ENOENT;
  found = {directory, *inode | tag_of(directory), std::string(name)};
  found_by_inode_[*inode % found_.size()] = &found - found_.data();
  return found.inode;
}

int FileSystem::check_new_name(Inode directory, std::string_view name) {
  const int64_t found = lookup(directory, name);
  if (found != -ENOENT) return found > 0 ? -EEXIST : found;
  if (name.empty() || attributes(directory).links == 0) return -ENOENT;
  if (name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) return -EINVAL;
  require_intact(directory);
  return Directory(store_, directory).is_taken(name) ? -ENOSPC : 0;
}

int64_t FileSystem::create(Inode directory, std::string_view name, const NewInode& what,
                           FileTime now) {
  if (const int error = check_target(what)) return error;
  if (const int error = check_new_name(directory, name)) return error;
  if (const int error = check_room(directory, what)) return error;
  if (const int error = check_room_for_name(directory, name, what.blocks())) return error;
  record_to_change(directory);
  const Inode inode = add_inode(what, directory, now);
  add_name(directory, name, inode, now);
  return inode;
}

int64_t FileSystem::create_unnamed(const NewInode& what, FileTime now, Inode counted_in) {
  if (S_ISDIR(what.mode)) return -EISDIR;
  if (const int error = check_target(what)) return error;
  if (const int error = check_room(counted_in, what)) return error;
  const Inode inode = add_inode(what, 0, now);
  if (counted_in != 0) count_child(counted_in, inode);
  if (counted_in != 0 && is_scratch(counted_in)) mark_as_scratch(inode);
  header_.orphans.insert(inode);
  return inode;
}

Inode FileSystem::take_number() {
  for (uint64_t left = kMostLostNumbers; !has_own_blocks_intact(header_.next_inode);
       ++header_.next_inode) {
    if (left-- == 0) throw Lost();
  }
  return header_.next_inode++;
}

Inode FileSystem::add_inode(const NewInode& what, Inode parent, FileTime now) {
  INVARIANT((what.mode & S_IFMT) != 0);
  const Inode inode = what.number != 0 && !exists(what.number) ? what.number : take_number();
  Attributes attributes{.mode = what.mode & (S_IFMT | ALLPERMS),
                        .uid = what.uid,
                        .gid = what.gid,
                        .device = what.device,
                        .accessed = now,
                        .modified = now,
                        .changed = now,
                        .born = now};
  if (S_ISDIR(what.mode)) {
    attributes.parent = parent;
    attributes.size = kBlockSize;
    attributes.blocks = 1;
  } else if (S_ISLNK(what.mode)) {
    attributes.size = what.target.size();
    attributes.blocks = store_.write(inode, 0, bytes_of(what.target)).blocks_added;
  }
  save_record(inode, {.attributes = attributes});
  ++header_.inodes;
  return inode;
}

// A directory's links are its name, its "." and each subdirectory's "..".
void FileSystem::add_name(Inode directory, std::string_view name, Inode inode, FileTime now) {
  InodeRecord child = record_to_change(inode);
  const bool is_directory = S_ISDIR(child.attributes.mode);
  const bool is_fresh =
      child.attributes.links == 0 && child.lineage.older == 0 && child.entries == 0;
  if (is_scratch(directory) && (is_fresh || child.is_scratch())) {
    child.lineage.since = Lineage::kNever;
  } else if (child.attributes.links == 0 || child.is_scratch()) {
    child.lineage.since = history().next;
  }
  add_links(child, is_directory ? 2 : 1);
  child.attributes.changed = now;
  if (is_directory) child.attributes.parent = directory;
  save_record(inode, child);

  InodeRecord parent = record_to_change(directory);
  ++parent.entries;
  if (is_directory) ++parent.attributes.links;
  parent.attributes.modified = parent.attributes.changed = now;
  const auto type = static_cast<uint8_t>(IFTODT(child.attributes.mode));
  keep_bucket(directory, name);
  const uint64_t buckets = Directory(store_, directory).insert({bytes_of(name), inode, type});
  if (parent.folder != 0) parent.overhead += buckets;
  save_record(directory, parent);
  if (is_directory || child.attributes.links == 1 || parent.folder != 0)
    count_child(directory, inode);
}

void FileSystem::remove_name(Inode directory, std::string_view name, Inode inode, FileTime now) {
  slot_for(directory, name).directory = 0;
  InodeRecord child = record_to_change(inode);
  const bool is_directory = S_ISDIR(child.attributes.mode);
  add_links(child, is_directory ? -2 : -1);
  child.attributes.changed = now;
  save_record(inode, child);

  InodeRecord parent = record_to_change(directory);
  if (--parent.entries == 0) parent.overhead = 0;
  if (is_directory) --parent.attributes.links;
  parent.attributes.modified = parent.attributes.changed = now;
  save_record(directory, parent);
  if (parent.entries == 0) {
    vacate(directory, 0, kObjectBlocks);
    change_lineage(parent.lineage.older, [](Lineage& older) { older.reach = 0; });
    Directory(store_, directory).clear();
  } else {
    keep_bucket(directory, name);
    // A version must not find a merged bucket in place of its halves.
    const uint64_t merged = Directory(store_, directory).erase(name, [&](uint64_t block) {
      return !store_.tree().has_losses() && heir_to_bucket(directory, block) == 0;
    });
    parent.overhead -= std::min(parent.overhead, merged);
    if (merged > 0) save_record(directory, parent);
  }
}

int FileSystem::link(Inode inode, Inode directory, std::string_view name, FileTime now) {
  if (const int error = check_new_name(directory, name)) return error;
  if (S_ISDIR(attributes(inode).mode)) return -EPERM;
  count_ahead(directory);
  InodeRecord linked = record_of(inode);
  if (const int error = check_move(inode, directory, 0, linked.attributes.links)) return error;
  add_links(linked, 1);
  if (linked.overhead > record_of(inode).overhead &&
      room_at(inode, linked.attributes.uid).blocks == 0)
    return -EDQUOT;
  if (const int error = check_room_for_name(directory, name)) return error;
  if (free_blocks() == 0 &&
      (is_empty(directory) || Directory(store_, directory).may_split_for(name)))
    return -ENOSPC;
  record_to_change(directory);
  add_name(directory, name, inode, now);
  header_.orphans.erase(inode);
  return 0;
}

int FileSystem::unlink(Inode directory, std::string_view name, FileTime now) {
  return remove(directory, name, false, now);
}

int FileSystem::remove_directory(Inode directory, std::string_view name, FileTime now) {
  if (is_dots(name)) return name == "." ? -EINVAL : -ENOTEMPTY;
  return remove(directory, name, true, now);
}

int FileSystem::remove(Inode directory, std::string_view name, bool as_directory, FileTime now) {
  const int64_t inode = lookup(directory, name);
  if (inode < 0) return inode;
  if (const int error = check_removal(inode, as_directory)) return error;
  require_intact(directory);
  record_to_change(directory);
  remove_name(directory, name, inode, now);
  free_if_unused(inode);
  return 0;
}

int FileSystem::check_removal(Inode inode, bool as_directory) {
  const InodeRecord record = record_of(inode);
  if (S_ISDIR(record.attributes.mode) != as_directory) return as_directory ? -ENOTDIR : -EISDIR;
  return record.entries == 0 ? 0 : -ENOTEMPTY;
}

int FileSystem::rename(Inode from_directory, std::string_view from_name, Inode to_directory,
                       std::string_view to_name, unsigned flags, FileTime now) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) return -EINVAL;
  if (is_dots(from_name) || is_dots(to_name)) return -EBUSY;
  const bool exchange = flags == RENAME_EXCHANGE;
  const int64_t moved = lookup(from_directory, from_name);
  if (moved < 0) return moved;
  const int64_t other = lookup(to_directory, to_name);
  if (other < 0) {
    if (const int error = exchange ? other : check_new_name(to_directory, to_name)) return error;
  } else if (flags == RENAME_NOREPLACE) {
    return -EEXIST;
  }
  if (contains(moved, to_directory)) return -EINVAL;
  if (other > 0 && contains(other, from_directory)) return exchange ? -EINVAL : -ENOTEMPTY;
  if (other == moved) return 0;
  if (other > 0 && !exchange) {
    if (const int error = check_removal(other, S_ISDIR(attributes(moved).mode))) return error;
  }
  count_ahead(from_directory, moved);
  count_ahead(to_directory, std::max<int64_t>(other, 0));
  std::map<Inode, uint32_t> leaving_scratch;
  const auto check = [&](Inode inode, Inode to, Inode replaced) {
    if (is_scratch(inode) && !is_scratch(to)) {
      auto below = names_below(inode, kMostLeavingScratch);
      if (!below) return -EXDEV;
      leaving_scratch = *std::move(below);
    }
    return check_move(inode, to, replaced, attributes(inode).links - 1);
  };
  if (from_directory != to_directory) {
    if (const int error = check(moved, to_directory, std::max<int64_t>(other, 0))) return error;
    if (const int error = exchange ? check(other, from_directory, moved) : 0) return error;
    if (const int error = other < 0 ? check_room_for_name(to_directory, to_name) : 0) return error;
  }

  require_intact(from_directory);
  require_intact(to_directory);
  // These can throw, so they come before any change.
  for (const Inode each : {from_directory, to_directory, static_cast<Inode>(moved)})
    record_to_change(each);
  if (other > 0) record_to_change(other);
  for (const auto& [inode, names] : leaving_scratch) unmark_scratch(inode);
  remove_name(from_directory, from_name, moved, now);
  if (other > 0) remove_name(to_directory, to_name, other, now);
  add_name(to_directory, to_name, moved, now);
  if (exchange) add_name(from_directory, from_name, other, now);
  if (other > 0) free_if_unused(other);
  return 0;
}

bool FileSystem::contains(Inode ancestor, Inode directory) {
  while (directory != ancestor && directory != kRootInode) directory = attributes(directory).parent;
  return directory == ancestor;
}

std::optional<std::map<Inode, uint32_t>> FileSystem::names_below(Inode top, uint64_t most) {
  std::map<Inode, uint32_t> names;
  for (std::vector<Inode> waiting{top}; !waiting.empty();) {
    const Inode next = waiting.back();
    waiting.pop_back();
    const uint64_t entries = record_of(next).entries;
    if (entries > most) return std::nullopt;
    most -= entries;
    list(next, kFirstEntryOffset, [&](const Listed& entry) {
      if (++names[entry.inode] == 1) waiting.push_back(entry.inode);
      return true;
    });
  }
  return names;
}

int FileSystem::list(Inode directory, uint64_t offset,
                     const std::function<bool(const Listed&)>& visit,
                     const std::function<void(const Damaged&)>& skip) {
  const Attributes listed = attributes(directory);
  if (!S_ISDIR(listed.mode)) return -ENOTDIR;
  if (listed.links == 0) return -ENOENT;
  if (offset == 0 && !visit({".", directory, DT_DIR, 1})) return 0;
  if (offset <= 1 && !visit({"..", listed.parent, DT_DIR, kFirstEntryOffset})) return 0;
  const uint64_t from = std::max(offset, kFirstEntryOffset) - kFirstEntryOffset;
  const auto visit_after_dots = [&](Listed entry) {
    entry.next += kFirstEntryOffset;
    return visit(entry);
  };
  if (tag_of(directory) == kListTag) {
    list_snapshots(listed.parent, from, visit_after_dots);
    return 0;
  }
  names_of(directory).list(
      from,
      [&](const DirectoryEntry& entry, uint64_t position) {
        return visit_after_dots(
            {text_of(entry.name), entry.inode | tag_of(directory), entry.type, position + 1});
      },
      skip);
  return 0;
}

std::vector<Inode> FileSystem::find_nameless() {
  std::vector<Inode> nameless = readable_inodes(store_, header_.next_inode);
  std::erase_if(nameless, [&](Inode inode) {
    try {
      return !exists(inode);
    } catch (const Damaged&) {
      return true;  // Its version in the snapshot is lost.
    }
  });
  std::unordered_set<Inode> named{kRootInode};
  const auto note = [&](const DirectoryEntry& entry, uint64_t) {
    named.insert(entry.inode);
    return true;
  };
  for (const Inode inode : nameless) {
    try {
      if (S_ISDIR(attributes(inode).mode)) names_of(inode).list(0, note, [](auto&) {});
    } catch (const Damaged&) {
      continue;  // Its other buckets cannot be found.
    }
  }
  std::erase_if(nameless,
                [&](Inode inode) { return named.contains(inode) || attributes(inode).links == 0; });
  return nameless;
}

// A directory has mostly just been looked up, which spares a search of all its neighbours.
std::string FileSystem::name_in(Inode directory, Inode child) {
  if (tag_of(child) == kListTag) return std::string(kSnapshotsName);
  const Found& found = found_[found_by_inode_[child % found_.size()]];
  // With a lost block, the search may fail, and must then do so on every replica.
  if (!store_.tree().has_losses() && found.directory == directory && found.inode == child)
    return found.name;
  std::string name;
  list(directory, kFirstEntryOffset, [&](const Listed& entry) {
    if (entry.inode == child) name = entry.name;
    return name.empty();
  });
  slot_for(directory, name).directory = 0;
  lookup(directory, name);
  return name;
}

std::optional<std::string> FileSystem::path_of(Inode directory) {
  if (attributes(directory).links == 0) return std::nullopt;
  std::string path;
  while (directory != kRootInode) {
    const Inode parent = attributes(directory).parent;
    const std::string name = name_in(parent, directory);
    if (name.empty()) return std::nullopt;  // Its snapshot has been dropped.
    path = fmt::format("/{}{}", name, path);
    directory = parent;
  }
  return path.empty() ? "/" : path;
}

uint64_t FileSystem::seed() const {
  return store_.tree().seed();
}

void FileSystem::continue_numbers_of(const FileSystem& original) {
  header_.next_inode = original.header_.next_inode;
}

bool FileSystem::exists(Inode inode) {
  if (!was_ever_used(inode) || !has_inode(store_, untagged(inode))) return false;
  const InodeRecord record = record_of(untagged(inode));
  if (record.is_version()) return false;
  if (!is_past(inode) || tag_of(inode) == kListTag) return !record.lineage.is_gone;
  const std::optional<SnapshotNumber> snapshot = history().snapshot_of(inode | shown_);
  if (!snapshot || history().snapshots.at(*snapshot).is_dropped()) return false;
  const Inode version = version_of(inode);
  return version != 0 && record_of(version).attributes.links > 0;
}

Attributes FileSystem::attributes(Inode inode) {
  return is_past(inode) ? past_attributes(inode) : record_of(inode).attributes;
}

bool FileSystem::is_empty(Inode inode) {
  const InodeRecord& record = record_of(inode);
  return (S_ISDIR(record.attributes.mode) ? record.entries : record.attributes.size) == 0;
}

void FileSystem::change(Inode inode, const Change& change, FileTime now) {
  InodeRecord record = record_to_change(inode);
  Attributes& changed = record.attributes;
  changed.mode = (changed.mode & S_IFMT) | (change.permissions.value_or(changed.mode) & ALLPERMS);
  changed.uid = change.uid.value_or(changed.uid);
  changed.gid = change.gid.value_or(changed.gid);
  changed.accessed = change.accessed.value_or(changed.accessed);
  changed.modified = change.modified.value_or(changed.modified);
  changed.changed = now;
  save_record(inode, record);
}

void FileSystem::hold(Inode inode) {
  ++holds_[inode];
  if (is_past(inode)) held_in_the_past_.insert(inode);
}

void FileSystem::release(Inode inode) {
  const auto held = holds_.find(inode);
  INVARIANT(held != holds_.end());
  if (--held->second > 0) return;
  holds_.erase(held);
  if (is_past(inode)) release_past(inode);
  if (header_.orphans.contains(inode)) free_if_unused(inode);
}

void FileSystem::free_orphans() {
  forget_dropped();
  for (const Inode inode : std::set(header_.orphans)) free_if_unused(inode);
}

void FileSystem::free_if_unused(Inode inode) {
  if (!is_orphan(inode) && attributes(inode).links > 0) return;
  if (holds_.contains(inode) || !is_intact(inode)) {
    header_.orphans.insert(inode);
    return;
  }
  header_.orphans.erase(inode);
  note_change(inode);
  set_earmark(inode, std::nullopt);
  header_.quotas.tally().follow(record_of(inode), {});
  header_.quotas.edit().forget(inode);
  erase(inode);
  --header_.inodes;
}

Usage FileSystem::usage() const {
  return {store_.tree().blocks() * kBlockSize, header_.limit, header_.inodes,
          earmarked_ * kBlockSize};
}

uint64_t FileSystem::free_blocks() const {
  const uint64_t limit = header_.limit / kBlockSize;
  return limit - std::min(limit, store_.tree().blocks() + earmarked_);
}

}  // namespace understudy::volume
