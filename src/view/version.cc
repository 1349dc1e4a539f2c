#include "view/version.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/hash.h"
#include "base/paths.h"
#include "volume/ways.h"

namespace understudy::view {
namespace {

constexpr uint32_t kSearch = S_IXUSR | S_IXGRP | S_IXOTH;

Ownership ownership_of(const volume::Way& way) {
  return {way.mode & (way.access_acl.empty() ? ALLPERMS : S_IRWXU), way.uid, way.gid};
}

// The replica that describes its host's folders may lack the link.
bool leads_behind_closed_folder(const volume::Ways& ways, const Path& path) {
  if (!ways.contains(path) || !S_ISLNK(ways.at(path).mode)) return false;
  std::vector<Path> names = volume::names_on_way(ways, path);
  names.pop_back();
  return std::ranges::any_of(names, [&](const Path& name) {
    const volume::Way way = ways.contains(name) ? ways.at(name) : volume::kClosedWay;
    return !is_within(path, name) && S_ISDIR(way.mode) &&
           (!(way.mode & S_IXOTH) || !way.access_acl.empty());
  });
}

}  // namespace

Version::Version(const Vouched& vouched, const Path& top)
    : fetched_(vouched.fetched), files_(fetched_->files()), ways_{{volume::kRootInode, {}}} {
  for (const Path folder : vouched.data) add_data_folder(folder, vouched.above);
  for (const Path& name : tidy(top).relative_path()) {
    const int64_t next = lookup(top_, name.native());
    if (next < 0 || !S_ISDIR(files_.attributes(next).mode)) {
      throw Error("the group's files have no folder {}; name one in `data`, by its whole path",
                  top.string());
    }
    const volume::Attributes above = attributes(top_);
    const uint32_t open = xattrs(top_).contains("system.posix_acl_access") ? S_IXUSR : kSearch;
    if ((above.mode & open) != kSearch) gates_.push_back({above.mode & open, above.uid, above.gid});
    above_top_.push_back(std::exchange(top_, next));
  }
  const volume::Ways recorded = volume::recorded_ways(files_);
  for (Path path = tidy(top); path.has_relative_path(); path = path.parent_path())
    is_behind_closed_link_ |= leads_behind_closed_folder(recorded, path);
}

void Version::add_data_folder(const Path& folder, const std::map<std::string, Ownership>& above) {
  std::vector<Inode> trail{volume::kRootInode};
  for (const Path& name : folder.relative_path()) {
    const int64_t next = files_.lookup(trail.back(), name.native());
    if (next < 0 || !S_ISDIR(files_.attributes(next).mode)) return;
    trail.push_back(next);
  }
  const volume::Ways recorded = volume::recorded_ways(files_);
  Path path = "/";
  auto inode = trail.begin();
  for (const Path& name : folder.relative_path()) {
    Way& way = ways_[*inode];
    way.leads_to[name] = *++inode;
    const auto known = above.find(path);
    const auto is_guarded = [&](const auto& next) {
      return leads_behind_closed_folder(recorded, path / next.first);
    };
    way.ownership = std::ranges::any_of(way.leads_to, is_guarded) ? ownership_of(volume::kClosedWay)
                    : known != above.end()                        ? known->second
                                           : ownership_of(volume::guard_of(recorded, path, folder));
    path /= name;
  }
}

int64_t Version::lookup(Inode directory, std::string_view name) const {
  if (name == "." || name == "..") return -ENOENT;
  const auto way = ways_.find(directory);
  if (way == ways_.end()) return files_.lookup(directory, name);
  const auto next = way->second.leads_to.find(name);
  return next != way->second.leads_to.end() ? static_cast<int64_t>(next->second) : -ENOENT;
}

void Version::list(Inode directory, uint64_t offset,
                   const std::function<bool(const volume::Listed&)>& visit) const {
  const auto way = ways_.find(directory);
  files_.list(directory, offset, [&](const volume::Listed& entry) {
    const bool is_shown = way == ways_.end() || entry.name == "." || entry.name == ".." ||
                          way->second.leads_to.contains(entry.name);
    return !is_shown || visit(entry);
  });
}

volume::Attributes Version::attributes(Inode inode) const {
  volume::Attributes attributes = files_.attributes(inode);
  if (const auto way = ways_.find(inode); way != ways_.end()) {
    const auto& [ownership, leads_to] = way->second;
    attributes.mode = S_IFDIR | ownership.permissions;
    attributes.uid = ownership.uid;
    attributes.gid = ownership.gid;
    attributes.links = 2 + leads_to.size();
  }
  return attributes;
}

volume::FileSystem::Xattrs Version::xattrs(Inode inode) const {
  return ways_.contains(inode) ? volume::FileSystem::Xattrs() : files_.xattrs(inode);
}

// A number comes back if the group is formed anew, or goes back to an older disk.
uint64_t Version::identity(Inode inode) const {
  const volume::Attributes attributes = files_.attributes(inode);
  if (!S_ISDIR(attributes.mode)) return fetched_->fingerprint(inode);
  return hash_of(encode(attributes.born), fetched_->origin().checkpoint.seed);
}

bool Version::shows(Inode inode, uint64_t its_identity) const {
  if (!fetched_->has(inode) || identity(inode) != its_identity) return false;
  return !S_ISDIR(files_.attributes(inode).mode) || is_below_top(inode);
}

// The server may have removed it, or moved it to a scratch folder.
bool Version::is_below_top(Inode directory) const {
  while (directory != top_) {
    const volume::Attributes attributes = files_.attributes(directory);
    if (directory == volume::kRootInode || attributes.links == 0) return false;
    const auto way = ways_.find(attributes.parent);
    const auto leads_here = [&](const auto& next) { return next.second == directory; };
    if (way != ways_.end() && std::ranges::none_of(way->second.leads_to, leads_here)) return false;
    directory = attributes.parent;
  }
  return true;
}

}  // namespace understudy::view
