// Takes and drops snapshots, and finds what they hold.
#include <dirent.h>
#include <sys/stat.h>

#include "volume/directory.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"

namespace understudy::volume {

SnapshotNumber FileSystem::take_snapshot(std::set<Inode> tops, std::set<Interval> keepers,
                                         FileTime now) {
  header_.history.edit().changed = now;
  if (store_.tree().blocks() >= header_.limit / kBlockSize + margin_) {
    for (auto& [file, earmark] : earmarks_) earmark.open_block = UINT64_MAX;
  }
  return header_.history.edit().add(std::move(tops), std::move(keepers), now);
}

Inode FileSystem::freeze(Inode file, FileTime now) {
  require_intact(file);
  unmark_scratch(file);
  const SnapshotNumber number = header_.history.edit().add({}, {}, now);
  keep_version(file, number);
  return file | tag_for(number);
}

void FileSystem::add_tops(const std::vector<Inode>& tops) {
  for (auto& [number, snapshot] : header_.history.edit().snapshots) {
    for (const Inode top : tops) {
      if (snapshot.is_dropped() || (!snapshot.tops.contains(top) && !exists(top | tag_for(number))))
        continue;
      // A top's ".." leads out of the snapshot.
      std::erase_if(snapshot.tops, [&](Inode old) {
        return std::ranges::count(tops, old) == 0 && exists(old) && contains(top, old);
      });
      snapshot.tops.insert(top);
    }
  }
}

void FileSystem::set_keepers(SnapshotNumber snapshot, std::set<Interval> keepers, FileTime now) {
  header_.history.edit().changed = now;
  header_.history.edit().snapshots.at(snapshot).keepers = std::move(keepers);
  if (!history().snapshots.at(snapshot).is_dropped()) return;
  for (const Inode held : held_in(snapshot)) {
    try {
      if (version_of(held) == untagged(held)) keep_version(untagged(held), snapshot);
    } catch (const Lost&) {
      continue;  // Nor can its holder read it.
    }
  }
  for (Found& found : found_) {
    if (tag_of(found.directory) == tag_for(snapshot)) found.directory = 0;
  }
  sort_anew(snapshot);
}

std::vector<Inode> FileSystem::held_in(SnapshotNumber snapshot, size_t most) const {
  std::vector<Inode> held;
  for (auto next = held_in_the_past_.lower_bound(tag_for(snapshot));
       next != held_in_the_past_.end() && tag_of(*next) == tag_for(snapshot) && held.size() < most;
       ++next) {
    held.push_back(*next);
  }
  return held;
}

// The last snapshot that sees it, or else a dropped one in which it is held.
std::optional<SnapshotNumber> FileSystem::seer_of(Inode version) {
  const Lineage lineage = record_of(version).lineage;
  const SnapshotNumber end = record_of(lineage.newer).lineage.since;
  if (const auto seer = history().last_within(lineage.since, end)) return seer;
  Inode inode = version;
  for (auto next = history().snapshots.lower_bound(lineage.since);
       next != history().snapshots.end() && next->first < end; ++next) {
    while (record_of(inode).is_version()) inode = record_of(inode).lineage.newer;
    if (held_in_the_past_.contains(inode | tag_for(next->first))) return next->first;
  }
  return std::nullopt;
}

// For one that has been dropped. It gets back the versions that are held in it.
void FileSystem::sort_anew(SnapshotNumber snapshot) {
  History& history = header_.history.edit();
  if (const Inode versions = std::exchange(history.snapshots.at(snapshot).versions, 0))
    history.unsorted.push_back(versions);
  if (held_in(snapshot, 1).empty()) history.snapshots.erase(snapshot);
}

void FileSystem::release_past(Inode inode) {
  held_in_the_past_.erase(inode);
  const std::optional<SnapshotNumber> snapshot = history().snapshot_of(inode);
  if (snapshot && history().snapshots.at(*snapshot).is_dropped()) sort_anew(*snapshot);
}

void FileSystem::forget_dropped() {
  for (auto next = history().snapshots.begin(); next != history().snapshots.end();) {
    const auto& [number, snapshot] = *next++;
    if (snapshot.is_dropped()) sort_anew(number);
  }
}

void FileSystem::show(SnapshotNumber snapshot) {
  shown_ = tag_for(snapshot);
  std::ranges::fill(found_, Found());
}

// The record that stands for it. Zero if it was made after its snapshot.
Inode FileSystem::version_of(Inode inode) {
  Inode version = untagged(inode);
  if (!is_past(inode) || tag_of(inode) == kListTag) return version;
  const SnapshotNumber number = history().snapshot_of(inode | shown_).value();
  while (version != 0 && record_of(version).lineage.since > number)
    version = record_of(version).lineage.older;
  return version;
}

Whereabouts FileSystem::whereabouts_of(Inode inode) {
  Whereabouts where(store_);
  for (Whereabouts::Layer next{version_of(inode), kObjectBlocks}; next.end > 0;) {
    where.add_beneath(next);
    const Lineage& lineage = record_of(next.object).lineage;
    next = {lineage.newer, std::min(next.end, lineage.reach)};
  }
  return where;
}

Directory FileSystem::names_of(Inode directory) {
  if (!is_past(directory)) return {store_, directory};
  return {store_, version_of(directory), whereabouts_of(directory)};
}

// Zero if it has none.
Inode FileSystem::holder_of_xattrs(Inode inode) {
  Inode holder = version_of(inode);
  if (tag_of(inode) == kListTag || record_of(holder).xattr_bytes == 0) return 0;
  while (record_of(holder).is_version() &&
         store_.tree().find_root(xattr_object(holder)) == nullptr) {
    holder = record_of(holder).lineage.newer;
  }
  return holder;
}

Attributes FileSystem::past_attributes(Inode inode) {
  if (tag_of(inode) == kListTag) {
    const FileTime changed = history().changed;
    const auto folders = static_cast<uint32_t>(history().snapshots.size());
    return {.mode = S_IFDIR | 0555,
            .links = 2 + folders,
            .size = kBlockSize,
            .accessed = changed,
            .modified = changed,
            .changed = changed,
            .parent = untagged(inode)};
  }
  Attributes attributes = record_of(version_of(inode)).attributes;
  if (S_ISDIR(attributes.mode) && shown_ == 0) {
    const Snapshot& snapshot = history().snapshots.at(history().snapshot_of(inode).value());
    attributes.parent = snapshot.tops.contains(untagged(inode)) ? inode | kListTag
                                                                : attributes.parent | tag_of(inode);
    if (snapshot.is_dropped()) attributes.links = 0;  // Like a removed one, it leads nowhere.
  }
  return attributes;
}

void FileSystem::list_snapshots(Inode top, uint64_t from,
                                const std::function<bool(const Listed&)>& visit) const {
  for (const auto& [number, snapshot] : history().snapshots) {
    if (number < from || snapshot.is_dropped() || !snapshot.tops.contains(top)) continue;
    if (!visit({snapshot.name, top | tag_for(number), DT_DIR, uint64_t{number} + 1})) return;
  }
}

}  // namespace understudy::volume
