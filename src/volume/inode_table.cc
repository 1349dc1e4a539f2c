#include "volume/inode_table.h"

#include <algorithm>

#include "base/codec.h"

namespace understudy::volume {
namespace {

constexpr Object kTable = 0;
constexpr size_t kRecordSize = 128;
constexpr size_t kPerBlock = kBlockSize / kRecordSize;

// A time is stored in two parts: its nanoseconds since 1970, wrapped to 64 signed bits, and its
// era, which is how often they wrapped. The eras come later. Format 1 had zeros there, and so reads
// as it is.
struct StoredTime {
  Duration wrapped{};
  int32_t era = 0;
};

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr __int128 kEra = __int128{1} << 64;

StoredTime split(FileTime time) {
  const auto [seconds, nanoseconds] = time.to_timespec();
  const __int128 whole = __int128{seconds} * kNanosecondsPerSecond + nanoseconds;
  const auto wrapped = static_cast<int64_t>(whole);
  return {Duration(wrapped), static_cast<int32_t>((whole - wrapped) >> 64)};
}

FileTime join(StoredTime time) {
  if (time.era == 0) return time.wrapped;
  const __int128 whole = time.era * kEra + time.wrapped.count();
  const __int128 rest =
      (whole % kNanosecondsPerSecond + kNanosecondsPerSecond) % kNanosecondsPerSecond;
  return timespec{static_cast<int64_t>((whole - rest) / kNanosecondsPerSecond),
                  static_cast<int64_t>(rest)};
}

using StoredTimes = std::array<StoredTime, 4>;  // Accessed, modified, changed and born.

void lay_out(auto archive, auto& record, auto& times) {
  auto& file = record.attributes;
  archive(file.mode, file.uid, file.gid, file.links, file.size, file.blocks, file.device);
  for (auto& time : times) archive(time.wrapped);
  archive(file.parent, record.entries, record.xattr_bytes);
  for (auto& time : times) archive(time.era);
  archive(record.folder, record.lineage, record.has_links, record.overhead);
}

template <class Span>
Span record_in(Span block, Inode inode) {
  return block.subspan(inode % kPerBlock * kRecordSize, kRecordSize);
}

// A record opens with its mode.
bool has_record(ByteView block, Inode inode) {
  return !block.empty() && record_in(block, inode).front() != 0;
}

bool has_records(ByteView block) {
  for (size_t i = 0; i < kPerBlock; ++i) {
    if (has_record(block, i)) return true;
  }
  return false;
}

}  // namespace

Place record_place(Inode inode) {
  return {kTable, inode / kPerBlock};
}

bool has_inode(Store& store, Inode inode) {
  return has_record(store.view(kTable, inode / kPerBlock), inode);
}

std::vector<Inode> readable_inodes(Store& store, Inode end) {
  std::vector<Inode> inodes;
  for (uint64_t number = 0; number * kPerBlock < end; ++number) {
    try {
      number = store.tree().next_block(kTable, number).value_or(end);
      const ByteView block = number < end ? store.view(kTable, number) : ByteView();
      for (Inode inode = number * kPerBlock; inode < (number + 1) * kPerBlock; ++inode) {
        if (has_record(block, inode)) inodes.push_back(inode);
      }
    } catch (const Damaged&) {
      continue;
    }
  }
  return inodes;
}

InodeRecord load_inode(Store& store, Inode inode) {
  const ByteView block = store.view(kTable, inode / kPerBlock);
  if (!has_record(block, inode)) throw Error("the volume has no inode {}", inode);
  InodeRecord record;
  StoredTimes times;
  lay_out(Reader(record_in(block, inode)), record, times);
  Attributes& file = record.attributes;
  file.accessed = join(times[0]);
  file.modified = join(times[1]);
  file.changed = join(times[2]);
  file.born = join(times[3]);
  return record;
}

void save_inode(Store& store, Inode inode, const InodeRecord& record) {
  Bytes& bytes = store.scratch();
  const Attributes& file = record.attributes;
  const StoredTimes times{split(file.accessed), split(file.modified), split(file.changed),
                          split(file.born)};
  lay_out(Writer{bytes}, record, times);
  INVARIANT(bytes.size() <= kRecordSize);
  bytes.resize(kRecordSize);
  std::ranges::copy(bytes, record_in(store.edit(kTable, inode / kPerBlock), inode).begin());
}

void erase_inode(Store& store, Inode inode) {
  const uint64_t number = inode / kPerBlock;
  const MutableBytes block = store.edit(kTable, number);
  std::ranges::fill(record_in(block, inode), 0);
  if (!has_records(block)) store.tree().erase_blocks(kTable, number, number + 1);
  store.tree().erase_objects(inode, inode + 1);
  store.tree().erase_objects(xattr_object(inode), xattr_object(inode) + 1);
}

}  // namespace understudy::volume
