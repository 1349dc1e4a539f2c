#include "volume/ways.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.ways";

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

int record_ways(FileSystem& files, const Ways& ways) {
  if (recorded_ways(files) == ways) return 0;
  return files.set_xattr(kRootInode, kAttribute, encode(ways), 0,
                         files.attributes(kRootInode).changed);
}

}  // namespace understudy::volume
