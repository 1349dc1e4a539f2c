// Counts what an inode takes besides its content and its attributes. See InodeRecord::overhead.
#include <sys/stat.h>

#include "volume/dense.h"
#include "volume/directory.h"
#include "volume/file_system.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kLongNamesInABlock = kBlockSize / kLongestName;

// A directory's owner pays for its buckets too, but may have no quota.
uint64_t blocks_for_names(const Attributes& attributes) {
  return S_ISDIR(attributes.mode) ? 0 : attributes.links / kLongNamesInABlock;
}

void add_overhead(InodeRecord& record, int64_t blocks) {
  if (record.folder == 0) return;
  record.overhead = std::max<int64_t>(static_cast<int64_t>(record.overhead) + blocks, 0);
}

// For a part of the file, only its changes mean anything.
int64_t index_beyond_dense(Tree& tree, Inode file, uint64_t blocks, uint64_t first, uint64_t end) {
  return static_cast<int64_t>(tree.index_above(file, first, end) - most_index(blocks, blocks));
}

uint64_t measure_index(Tree& tree, Inode file, const Attributes& attributes) {
  if (attributes.blocks == 0 || attributes.blocks == blocks_for(attributes.size)) return 0;
  return index_beyond_dense(tree, file, attributes.blocks, 0, kObjectBlocks);
}

}  // namespace

uint64_t FileSystem::index_for_holes(Inode file) {
  const InodeRecord record = record_of(file);
  if (record.folder == 0 || quotas().uncounted.contains(Quotas::kEverything))
    return measure_index(store_.tree(), file, record.attributes);
  return record.overhead - std::min(record.overhead, blocks_for_names(record.attributes));
}

uint64_t FileSystem::measure_overhead(Inode inode, const InodeRecord& record) {
  if (record.folder == 0 || !is_intact(inode)) return 0;
  if (S_ISDIR(record.attributes.mode))
    return std::max<uint64_t>(Directory(store_, inode).count_buckets(), 1) - 1;
  return blocks_for_names(record.attributes) +
         measure_index(store_.tree(), inode, record.attributes);
}

void FileSystem::add_links(InodeRecord& record, int count) {
  const uint64_t before = blocks_for_names(record.attributes);
  record.attributes.links += count;
  add_overhead(record, static_cast<int64_t>(blocks_for_names(record.attributes) - before));
}

void FileSystem::change_blocks(Inode file, InodeRecord& record, Extent range,
                               const std::function<void()>& change) {
  if (record.folder == 0 && !earmarks_.contains(file)) return change();
  const auto measure = [&] {
    return index_beyond_dense(store_.tree(), file, record.attributes.blocks,
                              range.offset / kBlockSize, blocks_for(range.offset + range.length));
  };
  const int64_t before = measure();
  change();
  const int64_t added = measure() - before;
  add_overhead(record, added);
  if (added == 0 || !earmarks_.contains(file)) return;
  Earmark earmark = earmarks_.at(file);
  earmark.index -= added;
  set_earmark(file, earmark);
}

}  // namespace understudy::volume
