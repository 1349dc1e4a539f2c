#include "volume/host_name.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kAttribute = "understudy.host_name";

}  // namespace

std::string recorded_host_name(FileSystem& files) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto record = xattrs.find(kAttribute);
  return record != xattrs.end() ? std::string(text_of(record->second)) : "";
}

int record_host_name(FileSystem& files, std::string_view name) {
  if (recorded_host_name(files) == name) return 0;
  return files.set_xattr(kRootInode, kAttribute, bytes_of(name), 0,
                         files.attributes(kRootInode).changed);
}

}  // namespace understudy::volume
