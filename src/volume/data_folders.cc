#include "volume/data_folders.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/codec.h"
#include "base/paths.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.data";

DataFolders infer(FileSystem& files, const DataFolders& known = {}) {
  DataFolders folders;
  std::vector<std::pair<Inode, std::string>> waiting{{kRootInode, ""}};
  while (!waiting.empty()) {
    const std::pair<Inode, std::string> next = std::move(waiting.back());
    waiting.pop_back();
    if (next.second == kScratchRoot || lies_in(known, next.second)) continue;
    if (next.first != kRootInode && !looks_like_a_way(files, next.first)) {
      folders.push_back(next.second);
      continue;
    }
    files.list(next.first, 0, [&](const Listed& entry) {
      if (entry.name != "." && entry.name != "..") {
        waiting.emplace_back(entry.inode, fmt::format("{}/{}", next.second, entry.name));
      }
      return true;
    });
  }
  std::ranges::sort(folders);
  return folders;
}

}  // namespace

// An imported directory has its original's access time, and not that of its own birth.
// A way is made at once with what it leads to, and a folder's own children only later.
bool looks_like_a_way(FileSystem& files, Inode directory) {
  const Attributes facts = files.attributes(directory);
  if (facts.mode != (S_IFDIR | 0755) || facts.uid != 0 || facts.gid != 0) return false;
  if (facts.accessed != facts.born || facts.links <= 2) return false;
  bool has_only_directories = true;
  bool has_twin = false;
  files.list(directory, 0, [&](const Listed& entry) {
    if (entry.name == "." || entry.name == "..") return true;
    has_twin = has_twin || files.attributes(entry.inode).born == facts.born;
    return has_only_directories = entry.type == DT_DIR;
  });
  return has_only_directories && has_twin;
}

std::optional<DataFolders> recorded_data_folders(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto record = xattrs.find(kAttribute);
  if (record == xattrs.end()) return std::nullopt;
  return decode<DataFolders>(record->second);
}

DataFolders data_folders(FileSystem& files) {
  std::optional<DataFolders> recorded = recorded_data_folders(files);
  return recorded ? std::move(*recorded) : infer(files);
}

DataFolders former_data_folders(FileSystem& files) {
  DataFolders former = infer(files, data_folders(files));
  std::erase_if(former, [&](const Path& folder) {
    int64_t inode = kRootInode;
    for (const Path& name : folder.relative_path()) inode = files.lookup(inode, name.native());
    bool is_empty = true;
    files.list(inode, 0, [&](const Listed& entry) {
      return is_empty = entry.name == "." || entry.name == "..";
    });
    return is_empty;
  });
  return former;
}

int record_data_folders(FileSystem& files, DataFolders folders) {
  for (std::string& folder : folders) folder = tidy(folder);
  std::ranges::sort(folders);
  if (recorded_data_folders(files) == folders) return 0;
  return files.set_xattr(kRootInode, kAttribute, encode(folders), 0,
                         files.attributes(kRootInode).changed);
}

// An import gives each inode one time for its birth and its last change. Making or removing a file
// changes its directory.
bool is_as_imported(FileSystem& files, const Path& folder) {
  int64_t top = kRootInode;
  for (const Path& name : folder.relative_path()) {
    if ((top = files.lookup(top, name.native())) < 0) return true;
  }
  for (std::vector<Inode> waiting{static_cast<Inode>(top)}; !waiting.empty();) {
    const Inode inode = waiting.back();
    waiting.pop_back();
    const Attributes facts = files.attributes(inode);
    if (facts.changed != facts.born) return false;
    if (!S_ISDIR(facts.mode)) continue;
    files.list(inode, 0, [&](const Listed& entry) {
      if (entry.name != "." && entry.name != "..") waiting.push_back(entry.inode);
      return true;
    });
  }
  return true;
}

bool lies_in(const DataFolders& folders, const std::string& path) {
  return std::ranges::any_of(folders, [&](const Path& folder) { return is_within(path, folder); });
}

}  // namespace understudy::volume
