#include "volume/closed_folders.h"

namespace understudy::volume {
namespace {

constexpr std::string_view kRecord = "understudy.closed";  // Of the root.

}  // namespace

ClosedFolders recorded_closed_folders(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto found = xattrs.find(kRecord);
  return found == xattrs.end() ? ClosedFolders() : decode<ClosedFolders>(found->second);
}

int record_closed_folders(FileSystem& files, const ClosedFolders& folders) {
  return files.set_xattr(kRootInode, kRecord, encode(folders), 0,
                         files.attributes(kRootInode).changed);
}

uint64_t files_closed_with(FileSystem& files, Inode folder) {
  const auto found = files.quotas().folders.find(folder);
  if (found == files.quotas().folders.end()) return 0;
  return found->second.quota.used.files - std::ranges::count_if(files.orphans(), [&](Inode orphan) {
           return is_closed_with(files, orphan, folder);
         });
}

}  // namespace understudy::volume
