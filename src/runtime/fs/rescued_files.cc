#include "runtime/fs/rescued_files.h"

#include <sys/stat.h>

#include <boost/algorithm/string/replace.hpp>

#include "runtime/fs/version_blocks.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kMostRescued = 16384;  // Every checkpoint holds them all.

// "2027.01.10-01.35.00_42_srv%share%report.odt". A long path loses its start.
std::string name_for(std::string path, Inode version) {
  const std::string time = volume::snapshot_name(host.clocks.real() / 1s);
  const std::string head = fmt::format("{}_{}_", time.substr(time.find('-') + 1), version);
  if (path.starts_with('/')) path.erase(0, 1);
  boost::replace_all(path, "/", "%");
  size_t start = path.size() - std::min(path.size(), volume::kLongestName - head.size());
  const auto continues_a_character = [](char byte) { return (byte & 0xc0) == 0x80; };
  while (start > 0 && start < path.size() && continues_a_character(path[start])) ++start;
  return head + path.substr(start);
}

// Commands run as the server's user, unless they are told otherwise.
void close_to_others(Inode inode, uint32_t permissions) {
  store().change(inode, {permissions, host.server.uid, host.server.gid}, host.clocks.real());
}

}  // namespace

bool RescuedFiles::has_equal_of(const Version& version) const {
  return version.fingerprint && fingerprints_.contains(*version.fingerprint);
}

// Only the gap between the limit and the ceiling is shared out, since live files may take the rest.
std::optional<volume::Amount> RescuedFiles::room_of(uint32_t owner, uint64_t times) const {
  const auto known = by_owner_.find(owner);
  const volume::Amount own = known != by_owner_.end() ? known->second : volume::Amount();
  const volume::Amount left = volume::excess({store().margin(), kMostRescued},
                                             {blocks_ - own.blocks, files_.size() - own.files});
  const volume::Amount share{left.blocks / (1 + times), left.files / (1 + times)};
  if (own.blocks > share.blocks || own.files >= share.files) return std::nullopt;
  return volume::excess(share, own);
}

bool RescuedFiles::add(const Version& version, uint32_t owner, const std::string& path) {
  INVARIANT(!has_equal_of(version));
  if (files_.size() >= kMostRescued) return false;
  const Inode folder = make_directories(volume::kRescuedRoot);
  close_to_others(folder, S_IRWXU);
  close_to_others(version.inode, S_IRUSR);
  const std::string name = name_for(path, version.inode);
  if (store().name_aside(version.inode, folder, name, host.clocks.real()) != 0) return false;
  tally(files_[version.inode] = {version, owner}, 1);
  return true;
}

bool RescuedFiles::remove(Inode version) {
  const auto file = files_.extract(version);
  if (!file) return false;
  tally(file.mapped(), -1);
  return true;
}

void RescuedFiles::tally(const Rescued& file, int sign) {
  volume::Amount& own = by_owner_[file.owner];
  own.blocks += sign * file.version.blocks;
  own.files += sign;
  if (own.files == 0) by_owner_.erase(file.owner);
  blocks_ += sign * file.version.blocks;
  if (!file.version.fingerprint) return;
  if (sign > 0) {
    fingerprints_.insert(*file.version.fingerprint);
  } else {
    fingerprints_.erase(*file.version.fingerprint);
  }
}

void RescuedFiles::adopt(const std::function<void(Inode)>& tell) {
  const Inode folder = find_directory(volume::kRescuedRoot);
  if (folder == 0) return;
  close_to_others(folder, S_IRWXU);
  std::set<Inode> found;
  store().list(folder, 0, [&](const volume::Listed& entry) {
    if (entry.name != "." && entry.name != "..") found.insert(entry.inode);
    return true;
  });
  for (const Inode version : found) {
    if (!store().is_intact(version)) continue;
    if (store().attributes(version).uid != host.server.uid) close_to_others(version, S_IRUSR);
    if (files_.contains(version)) continue;
    const Rescued file{{version, VersionBlocks::all_of(version)}};
    tell(version);
    tally(files_[version] = file, 1);
  }
}

void RescuedFiles::fields(Reader& reader) {
  reader(files_);
  for (const auto& [version, file] : files_) tally(file, 1);
}

}  // namespace understudy::runtime::fs
