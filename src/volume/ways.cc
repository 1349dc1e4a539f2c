#include "volume/ways.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.ways";
constexpr int kMostLinks = 40;

Path follow(const Ways& ways, Path place, const Path& path, std::vector<Path>& names, int& links) {
  for (const Path& name : path) {
    if (name == "..") place = place.parent_path();
    if (name.empty() || name == "." || name == "..") continue;
    const auto known = ways.find(names.emplace_back(place /= name));
    if (known != ways.end() && S_ISLNK(known->second.mode) && !known->second.access_acl.empty() &&
        ++links <= kMostLinks) {
      place = follow(ways, place.parent_path(), text_of(known->second.access_acl), names, links);
    }
  }
  return place;
}

}  // namespace

Ways recorded_ways(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto record = xattrs.find(kAttribute);
  return record != xattrs.end() ? decode<Ways>(record->second) : Ways();
}

Way guard_of(const Ways& ways, const Path& folder, const Path& data) {
  const auto is_folder = [&](const Path& path) {
    const auto known = ways.find(path);
    return known != ways.end() && S_ISDIR(known->second.mode);
  };
  const Path next = folder / *data.lexically_relative(folder).begin();
  const bool is_plain = is_folder(folder) && (is_folder(next) || !ways.contains(next));
  return is_plain ? ways.at(folder) : kClosedWay;
}

std::vector<Path> names_on_way(const Ways& ways, const Path& path) {
  std::vector<Path> names;
  int links = 0;
  follow(ways, "/", path, names, links);
  return names;
}

int record_ways(FileSystem& files, const Ways& ways) {
  if (recorded_ways(files) == ways) return 0;
  return files.set_xattr(kRootInode, kAttribute, encode(ways), 0,
                         files.attributes(kRootInode).changed);
}

}  // namespace understudy::volume
