// What the file system's inodes hold: bytes, link targets and extended attributes.
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/codec.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"

namespace understudy::volume {
namespace {

constexpr size_t kMostXattrBytes = 256 * kKiB;  // For all of one inode's together.
constexpr uint64_t kEndOfFile = 2 * kLargestFile;

int check_regular(const Attributes& attributes) {
  if (S_ISREG(attributes.mode)) return 0;
  return S_ISDIR(attributes.mode) ? -EISDIR : -EINVAL;
}

bool is_too_large(uint64_t offset, uint64_t length) {
  return offset > kLargestFile || length > kLargestFile - offset;
}

void touch(Attributes& attributes, std::optional<FileTime> now) {
  if (now) attributes.modified = attributes.changed = *now;
}

}  // namespace

std::string FileSystem::read_link(Inode link) {
  const Attributes found = attributes(link);
  if (!S_ISLNK(found.mode)) return {};
  Bytes target(std::min<uint64_t>(found.size, PATH_MAX));
  store_.read(link, 0, target);
  return std::string(text_of(target));
}

int64_t FileSystem::read(Inode file, uint64_t offset, MutableBytes into) {
  const Attributes found = attributes(file);
  if (const int error = check_regular(found)) return error;
  if (offset >= found.size) return 0;
  into = into.first(std::min(into.size(), found.size - offset));
  store_.read(file, offset, into);
  return into.size();
}

int64_t FileSystem::write(Inode file, uint64_t offset, ByteView bytes,
                          std::optional<FileTime> now) {
  InodeRecord record = record_of(file);
  if (const int error = check_regular(record.attributes)) return error;
  if (bytes.empty()) return 0;
  if (offset >= kLargestFile) return -EFBIG;
  bytes = bytes.first(room_for(file, file, offset, std::min(bytes.size(), kLargestFile - offset)));
  if (bytes.empty()) return lack_of_room(file);
  require_intact(file, {offset, offset + bytes.size()});
  const Written written = store_.write(file, offset, bytes);
  last_write_hash_ = written.hash;
  record.attributes.blocks += written.blocks_added;
  record.attributes.size = std::max(record.attributes.size, offset + bytes.size());
  touch(record.attributes, now);
  save_record(file, record);
  return bytes.size();
}

// How much of the range can be written. Index blocks count once they exist, so they can take the
// volume slightly past its limit.
uint64_t FileSystem::room_for(Inode file, Object object, uint64_t offset, uint64_t length) {
  const uint64_t end = blocks_for(offset + length);
  uint64_t free = std::min(free_blocks(), room_at(file, attributes(file).uid).blocks);
  for (uint64_t block = offset / kBlockSize; end - block > free; ++block) {
    if (store_.has(object, block)) continue;
    if (free == 0) return std::max(block * kBlockSize, offset) - offset;
    --free;
  }
  return length;
}

int FileSystem::truncate(Inode file, uint64_t size, FileTime now) {
  InodeRecord record = record_of(file);
  if (const int error = check_regular(record.attributes)) return error;
  if (size > kLargestFile) return -EFBIG;
  if (size <= record.attributes.size) {
    require_intact(file, {size});
    record.attributes.blocks -= store_.zero(file, size, kEndOfFile);
  }
  record.attributes.size = size;
  touch(record.attributes, now);
  save_record(file, record);
  return 0;
}

Inode FileSystem::set_content_aside(Inode file, FileTime now) {
  require_intact(file);
  const Inode aside = add_inode({.mode = S_IFREG}, 0, now);
  header_.orphans.insert(aside);
  InodeRecord from = record_of(file);
  InodeRecord to = record_of(aside);
  store_.tree().move_object(file, aside);
  std::swap(from.attributes.size, to.attributes.size);
  std::swap(from.attributes.blocks, to.attributes.blocks);
  save_record(file, from);
  save_record(aside, to);
  return aside;
}

std::optional<uint64_t> FileSystem::next_block(Inode file, uint64_t offset) {
  const std::optional<uint64_t> block = store_.tree().next_block(file, offset / kBlockSize);
  return block ? std::optional(*block * kBlockSize) : std::nullopt;
}

uint64_t FileSystem::end_of_blocks(Inode file) {
  const std::optional<uint64_t> block = store_.tree().last_block(file);
  return block ? (*block + 1) * kBlockSize : 0;
}

int FileSystem::punch_hole(Inode file, uint64_t offset, uint64_t length, FileTime now) {
  InodeRecord record = record_of(file);
  if (const int error = check_regular(record.attributes)) return error;
  if (is_too_large(offset, length)) return -EFBIG;
  require_intact(file, {offset, offset + length});
  record.attributes.blocks -= store_.zero(file, offset, offset + length);
  touch(record.attributes, now);
  save_record(file, record);
  return 0;
}

int FileSystem::allocate(Inode file, uint64_t offset, uint64_t length, bool keep_size,
                         std::optional<FileTime> now) {
  if (const int error = check_allocation(file, offset, length)) return error;
  fill_holes(file, offset, length, keep_size, now);
  return 0;
}

int FileSystem::zero_range(Inode file, uint64_t offset, uint64_t length, bool keep_size,
                           FileTime now) {
  if (const int error = check_allocation(file, offset, length)) return error;
  punch_hole(file, offset, length, now);
  fill_holes(file, offset, length, keep_size, now);
  return 0;
}

int FileSystem::check_allocation(Inode file, uint64_t offset, uint64_t length) {
  const Attributes found = attributes(file);
  if (const int error = check_regular(found)) return error;
  if (length == 0) return -EINVAL;
  if (is_too_large(offset, length)) return -EFBIG;
  require_intact(file);
  if (length / kBlockSize > free_blocks() + found.blocks) return lack_of_room(file);
  return room_for(file, file, offset, length) < length ? lack_of_room(file) : 0;
}

void FileSystem::fill_holes(Inode file, uint64_t offset, uint64_t length, bool keep_size,
                            std::optional<FileTime> now) {
  InodeRecord record = record_of(file);
  record.attributes.blocks += store_.fill(file, offset / kBlockSize, blocks_for(offset + length));
  if (!keep_size) record.attributes.size = std::max(record.attributes.size, offset + length);
  touch(record.attributes, now);
  save_record(file, record);
}

int64_t FileSystem::seek_data(Inode file, uint64_t offset) {
  const uint64_t size = attributes(file).size;
  if (offset >= size) return -ENXIO;
  const std::optional<uint64_t> block = store_.tree().next_block(file, offset / kBlockSize);
  if (!block || *block >= blocks_for(size)) return -ENXIO;
  return std::max(offset, *block * kBlockSize);
}

int64_t FileSystem::seek_hole(Inode file, uint64_t offset) {
  const uint64_t size = attributes(file).size;
  if (offset >= size) return -ENXIO;
  // A file without holes needs none of its index read.
  if (const uint64_t taken = attributes(file).blocks * kBlockSize; taken == end_of_blocks(file)) {
    return std::clamp(taken, offset, size);
  }
  const uint64_t block = store_.next_hole(file, offset / kBlockSize, blocks_for(size));
  return std::clamp(block * kBlockSize, offset, size);
}

std::vector<Extent> FileSystem::reserved_past_end(Inode file) {
  std::vector<Extent> reserved;
  uint64_t end = blocks_for(attributes(file).size);
  while (const std::optional<uint64_t> first = store_.tree().next_block(file, end)) {
    end = store_.next_hole(file, *first, blocks_for(kLargestFile));
    reserved.push_back({*first * kBlockSize, (end - *first) * kBlockSize});
  }
  return reserved;
}

FileSystem::Xattrs FileSystem::xattrs(Inode inode) {
  Bytes bytes(std::min<size_t>(record_of(inode).xattr_bytes, kMostXattrBytes));
  if (bytes.empty()) return {};
  store_.read(xattr_object(inode), 0, bytes);
  return decode<Xattrs>(bytes);
}

int FileSystem::set_xattr(Inode inode, std::string_view name, ByteView value, int flags,
                          FileTime now) {
  if (name.empty() || name.size() > XATTR_NAME_MAX) return -ERANGE;
  if (value.size() > XATTR_SIZE_MAX) return -E2BIG;
  Xattrs all = xattrs(inode);
  const bool added = all.insert_or_assign(std::string(name), copy_of(value)).second;
  if (added && (flags & XATTR_REPLACE) != 0) return -ENODATA;
  if (!added && (flags & XATTR_CREATE) != 0) return -EEXIST;
  return store_xattrs(inode, all, now);
}

int FileSystem::remove_xattr(Inode inode, std::string_view name, FileTime now) {
  Xattrs all = xattrs(inode);
  if (all.erase(std::string(name)) == 0) return -ENODATA;
  return store_xattrs(inode, all, now);
}

int FileSystem::store_xattrs(Inode inode, const Xattrs& xattrs, FileTime now) {
  require_intact(inode);
  const Object object = xattr_object(inode);
  const Bytes bytes = xattrs.empty() ? Bytes() : encode(xattrs);
  if (bytes.size() > kMostXattrBytes) return -ENOSPC;
  if (room_for(inode, object, 0, bytes.size()) < bytes.size()) return lack_of_room(inode);
  store_.tree().erase_objects(object, object + 1);
  store_.write(object, 0, bytes);
  InodeRecord record = record_of(inode);
  record.xattr_bytes = bytes.size();
  record.attributes.changed = now;
  save_record(inode, record);
  return 0;
}

}  // namespace understudy::volume
