// Which quota folder each inode counts for: the nearest above it, or itself. When that changes for
// a directory, what lies below it follows a few entries at a time.
#include <sys/stat.h>

#include "volume/file_system.h"

namespace understudy::volume {

void FileSystem::limit_user(uint32_t uid, std::optional<Amount> limit) {
  header_.quotas.user_limits.erase(uid);
  if (limit) header_.quotas.user_limits[uid] = *limit;
}

void FileSystem::limit_folder(Inode directory, Amount limit, std::string path) {
  const Inode outer = record_of(attributes(directory).parent).folder;
  Quotas::Folder& folder = header_.quotas.folders[directory];
  folder.quota.limit = limit;
  folder.path = std::move(path);
  count_for(directory, outer == directory ? 0 : outer);
}

void FileSystem::count_for(Inode inode, Inode folder) {
  InodeRecord record = record_of(inode);
  if (header_.quotas.folders.contains(inode))
    header_.quotas.set_outer(inode, std::exchange(folder, inode));
  if (std::exchange(record.folder, folder) == folder) return;
  save_record(inode, record);
  if (record.entries > 0) header_.quotas.uncounted[inode] = 0;
}

void FileSystem::count_child(Inode directory, Inode child) {
  count_for(child, record_of(directory).folder);
}

void FileSystem::note_counted(Inode directory, std::optional<uint64_t> up_to) {
  header_.quotas.uncounted.erase(directory);
  if (up_to) header_.quotas.uncounted[directory] = *up_to;
}

Quota FileSystem::quota_at(Inode place, uint32_t uid) {
  return quotas().tightest(uid, is_past(place) ? 0 : record_of(place).folder);
}

Amount FileSystem::room_at(Inode place, uint32_t uid) {
  return enforces_quotas_ && place != 0 ? quota_at(place, uid).room() : kUnlimited;
}

int FileSystem::check_room(Inode directory, const NewInode& what) {
  const Amount room = room_at(directory, what.uid);
  const bool takes_block = S_ISDIR(what.mode) || S_ISLNK(what.mode);
  const uint64_t for_xattrs = blocks_for(what.xattr_bytes);
  if (room.files == 0 || room.blocks < for_xattrs + (takes_block ? 1 : 0)) return -EDQUOT;
  // A new file's access list may pass a limit. This keeps that to one file.
  if (room.blocks == 0 && quotas().is_exceeded(what.uid, record_of(directory).folder))
    return -EDQUOT;
  return free_blocks() < std::max<uint64_t>(for_xattrs, 1) ? -ENOSPC : 0;
}

int FileSystem::lack_of_room(Inode file) {
  return room_at(file, attributes(file).uid).blocks <= free_blocks() ? -EDQUOT : -ENOSPC;
}

// What an ordinary directory holds is not known, so it is counted only after the move.
bool FileSystem::admits_move(Inode inode, Inode to_directory, Inode replaced) {
  if (!enforces_quotas_ || !quotas().are_used()) return true;
  const auto held_by = [this](Inode each) {
    const auto own = quotas().folders.find(each);
    return own != quotas().folders.end() ? own->second.quota.used : amount_of(record_of(each));
  };
  const Amount growth = excess(held_by(inode), replaced != 0 ? held_by(replaced) : Amount());
  const Inode from = record_of(inode).folder;
  return quotas().admits_move(growth, from, record_of(to_directory).folder);
}

}  // namespace understudy::volume
