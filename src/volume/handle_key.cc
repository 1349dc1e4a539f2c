#include "volume/handle_key.h"

#include "base/codec.h"

namespace understudy::volume {
namespace {

// Of the root, which neither the server nor a view shows.
constexpr std::string_view kKey = "understudy.handles";
constexpr std::string_view kFirstDated = "understudy.dated";
constexpr std::string_view kGeneration = "understudy.generation";

template <class T>
std::optional<T> recorded(FileSystem& files, std::string_view attribute) {
  const FileSystem::Xattrs xattrs = files.xattrs(kRootInode);
  const auto found = xattrs.find(attribute);
  if (found == xattrs.end()) return std::nullopt;
  return decode<T>(found->second);
}

int record(FileSystem& files, std::string_view attribute, ByteView value) {
  return files.set_xattr(kRootInode, attribute, value, 0, files.attributes(kRootInode).changed);
}

}  // namespace

std::optional<HandleKey> recorded_handle_key(FileSystem& files) {
  return recorded<HandleKey>(files, kKey);
}

int record_handle_key(FileSystem& files, const HandleKey& key) {
  return record(files, kKey, encode(key));
}

uint64_t file_handle_generation(FileSystem& files) {
  return recorded<uint64_t>(files, kGeneration).value_or(0);
}

int record_file_handle_generation(FileSystem& files, uint64_t generation) {
  return record(files, kGeneration, encode(generation));
}

std::optional<SnapshotNumber> first_dated_snapshot(FileSystem& files) {
  return recorded<SnapshotNumber>(files, kFirstDated);
}

int record_first_dated_snapshot(FileSystem& files, SnapshotNumber number) {
  return record(files, kFirstDated, encode(number));
}

}  // namespace understudy::volume
