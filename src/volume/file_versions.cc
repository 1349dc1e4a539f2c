// Keeps what snapshots see as inodes change. See Lineage.
#include <sys/stat.h>

#include "volume/directory.h"
#include "volume/file_system.h"
#include "volume/inode_table.h"
#include "volume/pool.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kAllBuckets = (uint64_t{1} << 49) - 1;

uint64_t reach_of(const InodeRecord& record) {
  if (S_ISDIR(record.attributes.mode)) return record.entries > 0 ? kAllBuckets : 0;
  return blocks_for(record.attributes.size);
}

}  // namespace

bool FileSystem::is_seen(const InodeRecord& record) const {
  return record.attributes.links > 0 && !record.is_version() &&
         history().last_within(record.lineage.since, history().next);
}

InodeRecord FileSystem::record_to_change(Inode inode) {
  if (is_seen(record_of(inode))) keep_version(inode, *history().last_within(0, history().next));
  return record_of(inode);
}

void FileSystem::keep_version(Inode inode, SnapshotNumber seer) {
  list_version(add_version(inode, reach_of(record_of(inode))), seer);
  change_lineage(inode, [&](Lineage& own) { own.since = history().next; });
}

void FileSystem::list_version(Inode version, SnapshotNumber seer) {
  Inode& listed = header_.history.edit().snapshots.at(seer).versions;
  change_lineage(version, [&](Lineage& its) { its.next_listed = std::exchange(listed, version); });
}

Inode FileSystem::add_version(Inode inode, uint64_t reach) {
  InodeRecord record = record_of(inode);
  record.folder = 0;
  record.overhead = 0;
  record.lineage.newer = inode;
  record.lineage.reach = reach;
  const Inode version = take_number();
  change_lineage(record.lineage.older, [&](Lineage& older) { older.newer = version; });
  save_record(version, record);
  change_lineage(inode, [&](Lineage& own) { own.older = version; });
  return version;
}

// Nothing is done for inode zero.
void FileSystem::change_lineage(Inode inode, const std::function<void(Lineage&)>& change) {
  if (inode == 0) return;
  InodeRecord record = record_of(inode);
  change(record.lineage);
  save_record(inode, record);
}

void FileSystem::leave_out(Inode file) {
  change_lineage(file, [&](Lineage& own) { own.since = std::max(own.since, history().next); });
}

void FileSystem::mark_as_scratch(Inode directory) {
  record_to_change(directory);
  change_lineage(directory, [](Lineage& own) { own.since = Lineage::kNever; });
}

void FileSystem::unmark_scratch(Inode inode) {
  if (is_scratch(inode)) change_lineage(inode, [&](Lineage& own) { own.since = history().next; });
}

// The version, from that one back, that looks for the block in a newer one. Those that are being
// freed are passed over. Zero if there is none.
Inode FileSystem::heir_to(Inode older, uint64_t block) {
  for (; older != 0; older = record_of(older).lineage.older) {
    if (block >= record_of(older).lineage.reach || store_.has(older, block)) break;
    if (!is_orphan(older)) return older;
  }
  return 0;
}

// Whether a block that the file has would keep its room if it were overwritten.
bool FileSystem::is_kept(Inode file, uint64_t block) try {
  const InodeRecord record = record_of(file);
  const Pointer pointer = store_.tree().find({file, block})->pointer;
  if (pointer.address == kLink && pool().count_links(pointer.hash) != 1) return true;
  return pointer.hash != store_.hash_of_zeros() && is_awaited(record, block);
} catch (const Lost&) {
  return true;
}

bool FileSystem::is_awaited(const InodeRecord& record, uint64_t block) {
  return is_seen(record) ? block < reach_of(record) : heir_to(record.lineage.older, block) != 0;
}

bool FileSystem::owns_block(Inode file, uint64_t block) {
  const InodeRecord record = record_of(file);
  const Slot* slot = store_.tree().find({file, block});
  return slot != nullptr && slot->pointer.address != kLink && !is_awaited(record, block);
}

void FileSystem::own_block(Inode file, uint64_t block) {
  note_use_of_earmark(file, block, block + 1);
  spend_copies(file, block, block + 1);
  InodeRecord record = record_to_change(file);
  std::array<uint8_t, kBlockSize> content;
  whereabouts_of(file).read(block * kBlockSize, content);
  change_blocks(file, record, {block * kBlockSize, kBlockSize}, [&] {
    record.attributes.blocks -= vacate(file, block, block + 1);
    keep_holes(file, block, block + 1);
    record.attributes.blocks += store_.write(file, block * kBlockSize, content).blocks_added;
  });
  save_record(file, record);
}

// Leaves, of the blocks [first, end), only those that may be overwritten or erased. A version is
// left with none. Returns how many went.
uint64_t FileSystem::vacate(Inode inode, uint64_t first, uint64_t end) {
  const InodeRecord record = record_of(inode);
  if (record.is_plain()) return 0;
  Tree& tree = store_.tree();
  uint64_t count = 0;
  for (auto block = tree.next_block(inode, first, end); block;
       block = tree.next_block(inode, *block + 1, end)) {
    const Pointer pointer = tree.find({inode, *block})->pointer;
    const bool is_hole = is_link_to_hole(pointer);
    const Inode heir = heir_to(record.lineage.older, *block);
    if (heir == 0 && pointer.address != kLink && !record.is_version()) continue;
    ++count;
    // Keeping no zeros means that what allocate() has taken can still be written on a full volume.
    const bool is_zeros = S_ISREG(record.attributes.mode) && pointer.hash == store_.hash_of_zeros();
    const bool moves = heir != 0 && !is_hole && !is_zeros;
    if (moves) {
      tree.move_block({inode, *block}, {heir, *block});
    } else {
      tree.erase_blocks(inode, *block, *block + 1);
      if (heir != 0) store_.adopt(heir, *block, Pool::kLinkToHole);
    }
    if (pointer.address != kLink) {
      header_.history.tally().blocks += int{moves} - int{record.holds_the_past()};
    } else if (!is_hole) {
      has_unshared_ |= !moves;
      pool().move_link(pointer.hash, holder_for(record),
                       moves ? Pool::Holder::kVersion : Pool::Holder::kNobody);
    }
  }
  return count;
}

// A block that lies only partly in the range stays, as the file's own.
uint64_t FileSystem::vacate_bytes(Inode file, uint64_t start, uint64_t end) {
  for (const uint64_t edge : {start, end}) {
    const uint64_t block = edge / kBlockSize;
    if (edge % kBlockSize != 0 && store_.has(file, block) && !owns_block(file, block))
      own_block(file, block);
  }
  spend_copies(file, blocks_for(start), end / kBlockSize);
  return vacate(file, blocks_for(start), end / kBlockSize);
}

// For blocks that have been vacated, and are about to be filled.
void FileSystem::keep_holes(Inode file, uint64_t first, uint64_t end) {
  const Inode older = record_of(file).lineage.older;
  for (uint64_t block = first; older != 0 && block < end; ++block) {
    if (const Inode heir = heir_to(older, block)) store_.adopt(heir, block, Pool::kLinkToHole);
  }
}

// A version that has a bucket from before it split never looks at its halves.
Inode FileSystem::heir_to_bucket(Inode directory, uint64_t block) {
  const Inode older = record_of(directory).lineage.older;
  for (uint64_t whole = block; whole != 0;) {
    whole = Directory::block_before_split(whole);
    if (heir_to(older, whole) == 0) return 0;
  }
  return heir_to(older, block);
}

void FileSystem::keep_bucket(Inode directory, std::string_view name) {
  if (record_of(directory).lineage.older == 0) return;
  const uint64_t block = Directory(store_, directory).block_for(name);
  const Inode heir = heir_to_bucket(directory, block);
  if (heir == 0) return;
  const Bytes bucket = copy_of(store_.view(directory, block));
  copy_content(bucket, store_.edit(heir, block));
  ++header_.history.tally().blocks;
}

// They go whole. A version that has some, but not their object, finds them in a newer one.
bool FileSystem::has_heir_to_xattrs(const InodeRecord& record) {
  const Inode older = record.lineage.older;
  return older != 0 && record_of(older).xattr_bytes != 0 &&
         store_.tree().find_root(xattr_object(older)) == nullptr;
}

void FileSystem::vacate_xattrs(Inode inode) {
  const InodeRecord record = record_of(inode);
  const Object object = xattr_object(inode);
  const Inode older = record.lineage.older;
  Tree& tree = store_.tree();
  if (tree.find_root(object) == nullptr) return;
  if (record.is_version()) header_.history.tally().blocks -= blocks_for(record.xattr_bytes);
  if (!has_heir_to_xattrs(record)) {
    return tree.erase_objects(object, object + 1);
  }
  tree.move_object(object, xattr_object(older));
  header_.history.tally().blocks += blocks_for(record.xattr_bytes);
}

void FileSystem::erase(Inode inode) {
  const InodeRecord record = record_of(inode);
  const Lineage& lineage = record.lineage;
  const auto erase_all_of = [this](Inode each) {
    erase_inode(store_, each);
    slot_for(each) = {};
  };
  if (record.is_plain()) return erase_all_of(inode);
  const bool had_halves = record.entries > 0 && store_.tree().next_block(inode, 1);
  vacate(inode, 0, kObjectBlocks);
  vacate_xattrs(inode);
  erase_all_of(inode);
  if (!record.is_version()) {
    if (lineage.older == 0) return;
    return save_record(
        inode, {.attributes = {.mode = record.attributes.mode},
                .lineage = {.since = lineage.since, .older = lineage.older, .is_gone = true}});
  }
  has_unshared_ |= !lineage.is_aside;
  change_lineage(lineage.older, [&](Lineage& older) {
    older.newer = lineage.newer;
    older.reach = std::min(older.reach, lineage.reach);
  });
  change_lineage(lineage.newer, [&](Lineage& newer) { newer.older = lineage.older; });
  if (lineage.older == 0 && record_of(lineage.newer).lineage.is_gone)
    return erase_all_of(lineage.newer);
  if (!had_halves || store_.tree().has_losses()) return;

  // It may have kept empty buckets apart. Merging changes no names, so only a version that has its
  // own copy of a half must not find the whole.
  Inode directory = lineage.newer;
  while (record_of(directory).is_version()) directory = record_of(directory).lineage.newer;
  InodeRecord live = record_of(directory);
  if (live.overhead <= live.entries) return;
  const uint64_t merged = Directory(store_, directory).merge_all([&](uint64_t block) {
    if (heir_to_bucket(directory, block) == 0) return true;
    for (Inode older = live.lineage.older; older != 0; older = record_of(older).lineage.older) {
      if (store_.tree().next_block(older, 2 * block + 1, 2 * block + 3)) return false;
    }
    return true;
  });
  live.overhead -= std::min(live.overhead, merged);
  save_record(directory, live);
}

std::optional<Inode> FileSystem::sort_version() try {
  std::vector<Inode>& unsorted = header_.history.edit().unsorted;
  const Inode version = unsorted.back();
  unsorted.pop_back();
  const Lineage lineage = record_of(version).lineage;
  if (lineage.next_listed != 0) unsorted.push_back(lineage.next_listed);
  if (const std::optional<SnapshotNumber> seer = seer_of(version)) {
    list_version(version, *seer);
    return std::nullopt;
  }
  header_.orphans.insert(version);
  ++header_.inodes;
  return version;
} catch (const Lost&) {
  return std::nullopt;  // What cannot be reached stays taken.
}

}  // namespace understudy::volume
