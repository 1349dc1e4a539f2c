// What the file system's inodes hold: bytes, link targets and extended attributes.
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/codec.h"
#include "volume/dense.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"
#include "volume/whereabouts.h"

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
  whereabouts_of(link).read(0, target);
  return std::string(text_of(target));
}

int64_t FileSystem::read(Inode file, uint64_t offset, MutableBytes into) {
  const Attributes found = attributes(file);
  if (const int error = check_regular(found)) return error;
  if (offset >= found.size) return 0;
  into = into.first(std::min(into.size(), found.size - offset));
  is_past(file) || record_of(file).has_links ? whereabouts_of(file).read(offset, into)
                                             : store_.read(file, offset, into);
  return into.size();
}

int64_t FileSystem::write(Inode file, uint64_t offset, ByteView bytes,
                          std::optional<FileTime> now) {
  if (const int error = check_regular(record_of(file).attributes)) return error;
  if (bytes.empty()) return 0;
  if (offset >= kLargestFile) return -EFBIG;
  bytes = bytes.first(
      room_for(file, file, offset, std::min(bytes.size(), kLargestFile - offset), true));
  if (bytes.empty()) return lack_of_room(file);
  const uint64_t end = offset + bytes.size();
  require_intact(file, {offset, end});
  // A mapping's pages have no time, and come at moments that differ between replicas.
  if (now) note_use_of_earmark(file, offset / kBlockSize, blocks_for(end));
  InodeRecord record = record_to_change(file);
  const auto put = [&] {
    if (!record.is_plain()) {
      record.attributes.blocks -= vacate_bytes(file, offset, end);
      keep_holes(file, offset / kBlockSize, blocks_for(end));
    }
    const Written written = store_.write(file, offset, bytes);
    last_write_hash_ = written.hash;
    record.attributes.blocks += written.blocks_added;
  };
  change_blocks(file, record, {offset, bytes.size()}, std::ref(put));
  record.attributes.size = std::max(record.attributes.size, end);
  touch(record.attributes, now);
  save_record(file, record);
  return bytes.size();
}

// How much of the range can be written. Index blocks count once they exist, so they can take the
// volume slightly past its limit.
uint64_t FileSystem::room_for(Inode file, Object object, uint64_t offset, uint64_t length,
                              bool overwrites) {
  const uint64_t end = blocks_for(offset + length);
  uint64_t free = free_blocks();
  Earmark earmark = earmark_of(file);
  if (object != file) earmark = {.left = earmark.xattrs, .reach = end};
  uint64_t allowed = room_at(file, attributes(file).uid).blocks;
  const uint64_t first = offset / kBlockSize;
  if (object == file && allowed < end - first + 2 * kTallestObject) {
    const uint64_t blocks = attributes(file).blocks;
    const uint64_t if_dense = most_index(blocks + 1, blocks + 1) - most_index(blocks, blocks);
    const uint64_t index = store_.tree().index_to_add(file, first);
    allowed -= std::min(allowed, index - std::min(index, if_dense));
  }
  earmark.copies += overdraft_;
  for (uint64_t block = first; end - block > std::min(free, allowed); ++block) {
    const bool is_hole = !store_.has(object, block);
    if (!is_hole && !(overwrites && is_kept(file, block))) continue;
    if (!earmark.spend_on(block, is_hole) && (free-- == 0 || (is_hole && allowed-- == 0)))
      return std::max(block * kBlockSize, offset) - offset;
  }
  return length;
}

bool FileSystem::has_room_to_write(Inode file, uint64_t offset, uint64_t length) {
  return room_for(file, file, offset, length, true) == length;
}

// Clearing a part of a shared block takes a copy of it.
bool FileSystem::has_room_to_cut(Inode file, std::initializer_list<uint64_t> edges) {
  return free_blocks() + overdraft_ + earmark_of(file).copies > 0 ||
         std::ranges::none_of(edges, [&](uint64_t at) {
           return at % kBlockSize != 0 && store_.has(file, at / kBlockSize) &&
                  is_kept(file, at / kBlockSize);
         });
}

int FileSystem::truncate(Inode file, uint64_t size, FileTime now) {
  const Attributes before = attributes(file);
  if (const int error = check_regular(before)) return error;
  if (size > kLargestFile) return -EFBIG;
  if (size <= before.size && !has_room_to_cut(file, {size})) return -ENOSPC;
  InodeRecord record =
      size <= before.size ? clear_bytes(file, size, kEndOfFile) : record_to_change(file);
  record.attributes.size = size;
  touch(record.attributes, now);
  save_record(file, record);
  return 0;
}

// Returns the record, to be saved. A version has other blocks than it once counted.
InodeRecord FileSystem::clear_bytes(Inode file, uint64_t start, uint64_t end) {
  require_intact(file, {start, end});
  InodeRecord record = record_to_change(file);
  uint64_t& blocks = record.attributes.blocks;
  change_blocks(file, record, {start, end - start}, [&] {
    const uint64_t vacated = record.is_plain() ? 0 : vacate_bytes(file, start, end);
    blocks -= std::min(blocks, vacated + store_.zero(file, start, end));
  });
  record.has_links &= blocks > 0;
  return record;
}

Inode FileSystem::set_content_aside(Inode file, FileTime now) {
  require_intact(file);
  // As a version, it hands down what the older ones need when it is freed.
  const bool has_heirs = record_to_change(file).lineage.older != 0;
  const Inode aside = has_heirs ? add_version(file, 0) : add_inode({.mode = S_IFREG}, 0, now);
  header_.orphans.insert(aside);
  InodeRecord from = record_of(file);
  InodeRecord to = record_of(aside);
  store_.tree().move_object(file, aside);
  to.attributes.size = std::exchange(from.attributes.size, 0);
  to.attributes.blocks = std::exchange(from.attributes.blocks, 0);
  to.has_links = std::exchange(from.has_links, false);
  from.overhead = measure_overhead(file, from);
  to.lineage.is_aside = has_heirs;
  if (has_heirs) ++header_.inodes;
  save_record(file, from);
  save_record(aside, to);
  return aside;
}

int FileSystem::name_aside(Inode aside, Inode directory, std::string_view name, FileTime now) {
  if (const int error = check_new_name(directory, name)) return error;
  record_to_change(directory);
  InodeRecord record = record_of(aside);
  record.attributes.links = 0;  // A version has its file's count.
  save_record(aside, record);
  add_name(directory, name, aside, now);
  // The snapshots of an older version end where this one's would begin.
  if (record.is_version())
    change_lineage(aside, [&](Lineage& own) { own.since = record.lineage.since; });
  header_.orphans.erase(aside);
  return 0;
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
  if (const int error = check_regular(attributes(file))) return error;
  if (is_too_large(offset, length)) return -EFBIG;
  if (!has_room_to_cut(file, {offset, offset + length})) return -ENOSPC;
  InodeRecord record = clear_bytes(file, offset, offset + length);
  touch(record.attributes, now);
  save_record(file, record);
  return 0;
}

int FileSystem::allocate(Inode file, uint64_t offset, uint64_t length, bool keep_size,
                         std::optional<FileTime> now) {
  if (const int error = check_allocation(file, offset, length)) return error;
  fill_holes(file, record_to_change(file), {offset, length}, keep_size, now);
  return 0;
}

int FileSystem::zero_range(Inode file, uint64_t offset, uint64_t length, bool keep_size,
                           FileTime now) {
  if (const int error = check_allocation(file, offset, length, true)) return error;
  fill_holes(file, clear_bytes(file, offset, offset + length), {offset, length}, keep_size, now);
  return 0;
}

int FileSystem::check_allocation(Inode file, uint64_t offset, uint64_t length, bool overwrites) {
  const Attributes found = attributes(file);
  if (const int error = check_regular(found)) return error;
  if (length == 0) return -EINVAL;
  if (is_too_large(offset, length)) return -EFBIG;
  require_intact(file);
  if (length / kBlockSize > free_blocks() + found.blocks + earmark_of(file).left)
    return lack_of_room(file);
  return room_for(file, file, offset, length, overwrites) < length ? lack_of_room(file) : 0;
}

// An earlier version may find the blank blocks in place of its holes.
void FileSystem::fill_holes(Inode file, InodeRecord record, Extent range, bool keep_size,
                            std::optional<FileTime> now) {
  const uint64_t offset = range.offset;
  const uint64_t length = range.length;
  note_use_of_earmark(file, offset / kBlockSize, blocks_for(offset + length));
  change_blocks(file, record, range, [&] {
    record.attributes.blocks += store_.fill(file, offset / kBlockSize, blocks_for(offset + length));
  });
  if (!keep_size) record.attributes.size = std::max(record.attributes.size, offset + length);
  touch(record.attributes, now);
  save_record(file, record);
}

int64_t FileSystem::seek_data(Inode file, uint64_t offset, uint64_t most) {
  const uint64_t size = attributes(file).size;
  if (offset >= size) return -ENXIO;
  const uint64_t first = offset / kBlockSize;
  const std::optional<uint64_t> block =
      is_past(file)
          ? whereabouts_of(file).next_stored(first, blocks_for(size), blocks_for(offset + most))
          : store_.tree().next_block(file, first);
  if (!block || *block >= blocks_for(size)) return -ENXIO;
  return std::max(offset, *block * kBlockSize);
}

int64_t FileSystem::seek_hole(Inode file, uint64_t offset, uint64_t most) {
  const uint64_t size = attributes(file).size;
  if (offset >= size) return -ENXIO;
  const uint64_t end = blocks_for(std::min(size, offset + most));
  // A file without holes needs none of its index read.
  if (is_past(file)) {
    if (attributes(file).blocks >= blocks_for(size)) return size;
    return std::clamp(whereabouts_of(file).next_hole(offset / kBlockSize, end) * kBlockSize, offset,
                      size);
  }
  if (const uint64_t taken = attributes(file).blocks * kBlockSize; taken == end_of_blocks(file)) {
    return std::clamp(taken, offset, size);
  }
  return std::clamp(store_.next_hole(file, offset / kBlockSize, end) * kBlockSize, offset, size);
}

std::vector<Extent> FileSystem::reserved_past_end(Inode file) {
  std::vector<Extent> reserved;
  if (is_past(file)) return reserved;
  uint64_t end = blocks_for(attributes(file).size);
  while (const std::optional<uint64_t> first = store_.tree().next_block(file, end)) {
    end = store_.next_hole(file, *first, blocks_for(kLargestFile));
    reserved.push_back({*first * kBlockSize, (end - *first) * kBlockSize});
  }
  return reserved;
}

FileSystem::Xattrs FileSystem::xattrs(Inode inode) {
  const Inode holder = holder_of_xattrs(inode);
  if (holder == 0) return {};
  Bytes bytes(std::min<size_t>(record_of(holder).xattr_bytes, kMostXattrBytes));
  store_.read(xattr_object(holder), 0, bytes);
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
  const InodeRecord old = record_of(inode);
  const bool keeps_old = is_seen(old) ? old.xattr_bytes != 0 : has_heir_to_xattrs(old);
  if (keeps_old && blocks_for(bytes.size()) > free_blocks()) return -ENOSPC;
  InodeRecord record = record_to_change(inode);
  vacate_xattrs(inode);
  store_.write(object, 0, bytes);
  record.xattr_bytes = bytes.size();
  record.attributes.changed = now;
  save_record(inode, record);
  return 0;
}

}  // namespace understudy::volume
