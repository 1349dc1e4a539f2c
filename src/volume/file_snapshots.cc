// Takes and drops snapshots, and finds what they hold.
#include <dirent.h>
#include <sys/stat.h>

#include "volume/directory.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"

namespace understudy::volume {

SnapshotNumber FileSystem::take_snapshot(std::set<Inode> tops, std::set<Interval> keepers,
                                         FileTime now) {
  header_.history.changed = now;
  ++history_changes_;
  allow_copies();
  return header_.history.add(std::move(tops), std::move(keepers), now);
}

Inode FileSystem::freeze(Inode file, FileTime now) {
  require_intact(file);
  unmark_scratch(file);
  const SnapshotNumber number = header_.history.add({}, {}, now);
  keep_version(file, number);
  return file | tag_for(number);
}

void FileSystem::add_tops(const std::vector<Inode>& tops) {
  for (auto& [number, snapshot] : header_.history.snapshots) {
    for (const Inode top : tops) {
      if (snapshot.is_of_one_file() ||
          (!snapshot.tops.contains(top) && !exists(top | tag_for(number))))
        continue;
      // A top's ".." leads out of the snapshot.
      std::erase_if(snapshot.tops, [&](Inode old) {
        return std::ranges::count(tops, old) == 0 && exists(old) && contains(top, old);
      });
      history_changes_ += snapshot.tops.insert(top).second ? 1 : 0;
    }
  }
}

void FileSystem::set_keepers(SnapshotNumber snapshot, std::set<Interval> keepers, FileTime now) {
  header_.history.changed = now;
  ++history_changes_;
  header_.history.snapshots.at(snapshot).keepers = std::move(keepers);
  forget_dropped();
}

void FileSystem::forget_dropped() {
  History& history = header_.history;
  const size_t gone = std::erase_if(history.snapshots, [&](const auto& each) {
    const auto& [number, snapshot] = each;
    if (!snapshot.is_dropped() || holds_.contains(tag_for(number))) return false;
    if (snapshot.versions != 0) history.unsorted.push_back(snapshot.versions);
    return true;
  });
  // Their tags will be used again.
  for (size_t i = 0; gone > 0 && i < found_.size(); ++i) {
    if (is_past(found_[i].directory)) found_[i].directory = 0;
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
