#include "volume/handle_key.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.handles";

}  // namespace

std::optional<HandleKey> recorded_handle_key(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto record = xattrs.find(kAttribute);
  if (record == xattrs.end()) return std::nullopt;
  return decode<HandleKey>(record->second);
}

int record_handle_key(FileSystem& files, const HandleKey& key) {
  return files.set_xattr(kRootInode, kAttribute, encode(key), 0,
                         files.attributes(kRootInode).changed);
}

}  // namespace understudy::volume
