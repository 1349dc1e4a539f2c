#include "volume/scratch.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/codec.h"
#include "volume/tree_copy.h"

namespace understudy::volume {
namespace {

// The other directories are the host's, and mostly root's.
class Census : public TreeCopy {
 public:
  Census(FileSystem& files, bool with_removals)
      : TreeCopy(files, {std::string(kScratchRoot)}, OnDamage::kThrow, {}),
        with_removals_(with_removals) {}

  std::vector<std::string> paths;

 private:
  struct Open {
    bool is_in_scratch = false;
    std::string host_path;  // If it stands for a folder of the host's.
    bool is_own = false;
    size_t paths_before = 0;
  };

  bool enter(const Item& directory) override {
    if (trail_.shown() == kLogsRoot) return false;
    const Open& above = open_.back();
    const std::string path = above.is_in_scratch ? "" : trail_.shown().substr(kScratchRoot.size());
    Open open{.is_in_scratch = above.is_in_scratch || std::ranges::count(kScratchFolders, path) > 0,
              .host_path = path,
              .is_own = above.is_in_scratch,
              .paths_before = paths.size()};
    if (const std::optional<Mirror> mirror = recorded_mirror(files_, directory.inode)) {
      const bool is_as_found = mirror->path == above.host_path + "/" + directory.name &&
                               has_ownership(directory.attributes, mirror->ownership);
      open.host_path = mirror->path;
      open.is_own = (open.is_own && !is_as_found) || (with_removals_ && !mirror->hidden.empty());
    } else if (open.is_own) {
      paths.push_back(trail_.whole());  // With all that it holds, which may be of any depth.
      return false;
    }
    open_.push_back(std::move(open));
    return true;
  }

  // Any other is on the way to something that has been chosen.
  void leave(const Item&) override {
    if (open_.back().is_own && open_.back().paths_before == paths.size()) {
      paths.push_back(trail_.whole());
    }
    open_.pop_back();
  }

  bool copy_file(const Item&) override {
    paths.push_back(trail_.whole());
    return true;
  }

  static bool has_ownership(const Attributes& own, const Ownership& hosts) {
    return (own.mode & ALLPERMS) == hosts.mode && own.uid == hosts.uid && own.gid == hosts.gid;
  }

  bool with_removals_;
  std::vector<Open> open_{1};
};

}  // namespace

std::optional<Mirror> recorded_mirror(FileSystem& files, Inode directory) {
  const FileSystem::Xattrs xattrs = files.xattrs(directory);
  const auto record = xattrs.find(kMirrorAttribute);
  if (record == xattrs.end()) return std::nullopt;
  return decode<Mirror>(record->second);
}

// It may be larger than one of the server's attributes.
int record_mirror(FileSystem& files, Inode directory, const Mirror& mirror) {
  FileSystem::Xattrs xattrs = files.xattrs(directory);
  Bytes& record = xattrs[kMirrorAttribute];
  if (const Bytes before = std::exchange(record, encode(mirror)); before == record) return 0;
  return files.store_xattrs(directory, xattrs, files.attributes(directory).changed);
}

std::vector<std::string> own_scratch_paths(FileSystem& files, bool with_removals) {
  if (files.lookup(kRootInode, kScratchRoot.substr(1)) <= 0) return {};
  Census census(files, with_removals);
  census.run();
  return std::move(census.paths);
}

}  // namespace understudy::volume
