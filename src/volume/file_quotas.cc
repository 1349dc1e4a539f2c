// Which quota folder each inode counts for: the nearest above it, or itself. When that changes for
// a directory, what lies below it follows a few entries at a time.
#include <sys/stat.h>

#include "volume/directory.h"
#include "volume/file_system.h"

namespace understudy::volume {
namespace {

// Logging on may take a few scratch files, and a user at the limit must log on to delete.
constexpr Amount kGraceInScratch{kMiB / kBlockSize, 64};
constexpr uint64_t kMostNamesSearched = 4096;

}  // namespace

uint64_t NewInode::blocks() const {
  return blocks_for(xattr_bytes) + (S_ISDIR(mode) || S_ISLNK(mode) ? 1 : 0);
}

void FileSystem::limit_user(uint32_t uid, std::optional<Amount> limit) {
  header_.quotas.edit().user_limits.erase(uid);
  if (limit) header_.quotas.edit().user_limits[uid] = *limit;
}

void FileSystem::limit_folder(Inode directory, Amount limit, std::string path) {
  const Inode outer = record_of(attributes(directory).parent).folder;
  Quotas::Folder& folder = header_.quotas.edit().folders[directory];
  folder.quota.limit = limit;
  folder.path = std::move(path);
  count_for(directory, outer != 0 ? outer : directory);
}

void FileSystem::count_for(Inode inode, Inode folder) {
  InodeRecord record = record_of(inode);
  if (quotas().folders.contains(inode)) {
    header_.quotas.edit().set_outer(inode, folder);
    if (folder != 0) folder = inode;
  }
  const InodeRecord old = record;
  const bool is_anew = quotas().uncounted.contains(Quotas::kEverything);
  const bool has_moved = std::exchange(record.folder, folder) != folder;
  // A directory is measured once its buckets have been read.
  if (folder == 0 || ((old.folder == 0 || is_anew) && record.entries == 0))
    record.overhead = measure_overhead(inode, record);
  if (has_moved || record.overhead != old.overhead) save_record(inode, record);
  if (record.entries == 0) return;
  if (has_moved) header_.quotas.edit().uncounted[inode] = 0;
  if (is_anew) header_.quotas.edit().uncounted.try_emplace(inode);
}

void FileSystem::count_anew() {
  header_.quotas.edit().uncounted[Quotas::kEverything] = 0;
  for (const auto& [inode, folder] : quotas().folders) {
    if (folder.outer == 0) header_.quotas.edit().uncounted[inode] = 0;
  }
}

void FileSystem::count_ahead(Inode directory, Inode child) {
  if (quotas().uncounted.empty() || attributes(directory).links == 0) return;
  std::vector<Inode> way{child, directory};
  while (way.back() != kRootInode) way.push_back(attributes(way.back()).parent);
  for (size_t i = way.size() - 1; i > 0 && way[i - 1] != 0; --i) {
    const Inode outer = record_of(way[i]).folder;
    const auto own = quotas().folders.find(way[i - 1]);
    const Inode counted =
        own != quotas().folders.end() ? own->second.outer : record_of(way[i - 1]).folder;
    if (outer != 0 && outer != counted) count_for(way[i - 1], outer);
  }
}

void FileSystem::note_found(Inode directory, Inode child) {
  if (!quotas().are_used() || is_past(directory) || attributes(child).links != 1) return;
  if (const Inode folder = record_of(directory).folder;
      folder != record_of(child).folder && is_intact(child))
    count_for(child, folder);
}

void FileSystem::count_child(Inode directory, Inode child) {
  count_for(child, record_of(directory).folder);
}

void FileSystem::note_counted(Inode directory, std::optional<uint64_t> up_to) {
  header_.quotas.edit().uncounted.erase(directory);
  if (up_to) header_.quotas.edit().uncounted[directory] = *up_to;
  if (up_to || directory == Quotas::kEverything || !is_intact(directory)) return;
  InodeRecord record = record_of(directory);
  const uint64_t overhead = measure_overhead(directory, record);
  if (std::exchange(record.overhead, overhead) != overhead) save_record(directory, record);
}

Amount FileSystem::grace_for(const InodeRecord& place, uint32_t uid) const {
  if (!place.is_scratch()) return {};
  return uid == server_user_ ? kUnlimited : kGraceInScratch;
}

Quota FileSystem::quota_at(Inode place, uint32_t uid) {
  if (is_past(place)) return {};
  const InodeRecord& record = record_of(place);
  return quotas().tightest(uid, record.folder, grace_for(record, uid));
}

Amount FileSystem::room_at(Inode place, uint32_t uid) {
  return enforces_quotas_ && place != 0 ? quota_at(place, uid).room() : kUnlimited;
}

int FileSystem::check_room(Inode directory, const NewInode& what) {
  const Amount room = room_at(directory, what.uid);
  if (room.files == 0 || room.blocks < what.blocks()) return -EDQUOT;
  // A new file's access list may pass a limit. This keeps that to one file.
  if (room.blocks == 0 && quotas().is_exceeded(what.uid, record_of(directory).folder))
    return -EDQUOT;
  return free_blocks() < std::max<uint64_t>(blocks_for(what.xattr_bytes), 1) ? -ENOSPC : 0;
}

int FileSystem::check_room_for_name(Inode directory, std::string_view name, uint64_t besides) {
  const bool has_room = room_at(directory, attributes(directory).uid).blocks > besides;
  return has_room || !Directory(store_, directory).may_split_for(name) ? 0 : -EDQUOT;
}

int FileSystem::lack_of_room(Inode file) {
  return room_at(file, attributes(file).uid).blocks <= free_blocks() ? -EDQUOT : -ENOSPC;
}

// A large directory is taken to have none.
bool FileSystem::has_names_elsewhere(Inode directory) {
  const auto below = names_below(directory, kMostNamesSearched);
  return below && std::ranges::any_of(*below, [this](const auto& each) {
           const Attributes found = attributes(each.first);
           return !S_ISDIR(found.mode) && found.links > each.second;
         });
}

Amount FileSystem::held_by(Inode inode) {
  const auto own = quotas().folders.find(inode);
  const Amount amount =
      own != quotas().folders.end() ? own->second.quota.used : amount_of(record_of(inode));
  const Earmark earmark = earmark_of(inode);
  return {amount.blocks + earmark.blocks_in_quotas(), amount.files};
}

// What was beyond its owner's limit as a scratch file, or counted for nobody, cannot come in.
bool FileSystem::fits_owner(Inode inode, Inode to_directory, Inode replaced) {
  const InodeRecord record = record_of(inode);
  if (!is_counted(to_directory) || is_scratch(to_directory)) return true;
  if (record.folder != 0 && !record.is_scratch()) return true;
  const uint32_t uid = record.attributes.uid;
  const bool frees =
      replaced != 0 && attributes(replaced).uid == uid && attributes(replaced).links == 1;
  const Amount held = held_by(inode);
  const Amount growth = excess(held, frees ? amount_of(record_of(replaced)) : Amount());
  Quota others = quotas().of_user(uid);
  if (record.folder != 0) others.used = excess(others.used, held);
  return excess(growth, others.room()) == Amount();
}

// What an ordinary directory holds is not known, so it is counted only after the move.
int FileSystem::check_move(Inode inode, Inode to_directory, Inode replaced, uint32_t names_left) {
  if (!enforces_quotas_ || !quotas().are_used()) return 0;
  const Inode from = record_of(inode).folder;
  const Inode to = record_of(to_directory).folder;
  // A file with names on both sides of a limit would count for only one.
  if (const Inode limited = quotas().nearest_with_limit(from);
      limited != inode && limited != quotas().nearest_with_limit(to) &&
      (S_ISDIR(mode_of(inode)) ? has_names_elsewhere(inode) : names_left > 0)) {
    return -EXDEV;
  }
  const bool frees =
      replaced != 0 && (S_ISDIR(mode_of(replaced)) || attributes(replaced).links == 1);
  const Amount growth = excess(held_by(inode), frees ? held_by(replaced) : Amount());
  return quotas().admits_move(growth, from, to) && fits_owner(inode, to_directory, replaced)
             ? 0
             : -EDQUOT;
}

}  // namespace understudy::volume
