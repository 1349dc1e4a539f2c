#include "runtime/fs/node.h"

#include "base/hash.h"
#include "runtime/fs/directory_file.h"
#include "runtime/fs/mapping.h"
#include "runtime/fs/mounts.h"
#include "runtime/fs/regular_file.h"
#include "runtime/host/host.h"

namespace understudy::runtime::fs {
namespace {

constexpr uint64_t kStatBlockSize = 512;

}  // namespace

struct stat Node::status() const {
  if (mapping_) mapping_->settle();
  const Attributes facts = attributes();
  const NodeKey identity = key();
  struct stat status {};
  status.st_dev = mounts().device_of(*this);
  status.st_ino = identity.inode;
  status.st_nlink = facts.links;
  status.st_mode = facts.mode;
  status.st_uid = facts.uid;
  status.st_gid = facts.gid;
  status.st_rdev = facts.device;
  status.st_size = facts.size;
  status.st_blksize = volume::kBlockSize;
  status.st_blocks = facts.blocks * (volume::kBlockSize / kStatBlockSize);
  status.st_atim = facts.accessed.to_timespec();
  status.st_mtim = facts.modified.to_timespec();
  status.st_ctim = facts.changed.to_timespec();
  return status;
}

void Node::digest_change(std::initializer_list<uint64_t> numbers, std::string_view text) const {
  host.digest.add(key().inode);
  for (const uint64_t number : numbers) host.digest.add(number);
  host.digest.add(bytes_of(text));
}

Ref<File> Node::open(Thread&, int flags) {
  if (is_directory()) return make<DirectoryFile>(Ref<Node>(this), flags);
  if (is_regular()) return make<RegularFile>(Ref<Node>(this), flags);
  // Devices outside /dev are refused, as on a file system mounted with `nodev`.
  fail(type_ == S_IFCHR || type_ == S_IFBLK ? EACCES : ENXIO);
}

std::string join_path(std::string_view directory, std::string_view name) {
  std::string path(directory);
  if (!path.ends_with('/')) path += '/';
  return path += name;
}

std::string_view directory_of(std::string_view path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

std::string_view last_name_of(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

std::string_view take_name(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(name.size());
  return name;
}

uint64_t inode_for_path(std::string_view path) {
  return hash_of(bytes_of(path)) >> 2;
}

}  // namespace understudy::runtime::fs
