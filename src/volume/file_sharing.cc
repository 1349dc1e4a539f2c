// Lets one file share another's blocks. See pool.h.
#include "volume/file_system.h"
#include "volume/pool.h"
#include "volume/whereabouts.h"

namespace understudy::volume {
namespace {

std::vector<Whereabouts::Run> without_zeros(Store& store,
                                            const std::vector<Whereabouts::Run>& runs) {
  std::vector<Whereabouts::Run> rest;
  for (const auto& [first, count, stored] : runs) {
    for (uint64_t i = 0; i < count; ++i) {
      const Place place{stored.object, stored.block + i};
      if (store.tree().find(place)->pointer.hash != store.hash_of_zeros())
        rest.push_back({first + i, 1, place});
    }
  }
  return rest;
}

}  // namespace

Pool FileSystem::pool() {
  return {store_, header_.history.tally().blocks};
}

std::vector<Cloned> FileSystem::cloned_blocks(Inode file, uint64_t start, uint64_t end) {
  std::vector<Cloned> runs;
  const InodeRecord record = record_of(file);
  if (!record.has_links) return runs;
  Tree& tree = store_.tree();
  for (auto block = tree.next_block(file, blocks_for(start), blocks_for(end)); block;
       block = tree.next_block(file, *block + 1, blocks_for(end))) {
    const Pointer pointer = tree.find({file, *block})->pointer;
    if (pointer.address != kLink || is_link_to_hole(pointer) || is_awaited(record, *block))
      continue;
    const uint32_t links = pool().count_links(pointer.hash);
    if (links == 1) continue;
    if (runs.empty() || runs.back().first + runs.back().count != pointer.hash ||
        runs.back().links != links) {
      runs.push_back({pointer.hash, 0, links});
    }
    ++runs.back().count;
  }
  return runs;
}

int FileSystem::share(const Place& from, const Place& to, uint64_t count, uint64_t size,
                      FileTime now) {
  Tree& tree = store_.tree();
  INVARIANT(!tree.has_losses());
  const Inode target = to.object;
  std::vector<Whereabouts::Run> runs =
      whereabouts_of(from.object).runs(from.block, from.block + count);
  // What a save has allocated must stay its own, to be written without more room.
  if (earmarks_.contains(untagged(from.object))) runs = without_zeros(store_, runs);
  uint64_t added = 0;
  uint64_t removed = 0;
  for (const Whereabouts::Run& run : runs) added += run.count;
  for (const Whereabouts::Run& run : whereabouts_of(target).runs(to.block, to.block + count))
    removed += run.count;
  const uint64_t growth = added - std::min(added, removed);
  const Earmark earmark = earmark_of(target);
  const uint64_t earmarked = earmark.left_from(to.block) + earmark.links;
  if (growth > earmarked && growth - earmarked > room_at(target, attributes(target).uid).blocks)
    return -EDQUOT;
  if (growth > earmarked && free_blocks() == 0) return -ENOSPC;
  note_use_of_earmark(target, to.block, to.block + count);

  // The new links are counted first, since the target may hold the only old ones.
  std::vector<std::pair<uint64_t, uint64_t>> links;  // The target's blocks, and the pool's.
  for (const auto& [first, length, stored] : runs) {
    const bool is_pooled = stored.object == Pool::kBlocks;
    for (uint64_t i = 0; i < length; ++i) {
      const uint64_t number = is_pooled ? stored.block + i : ++header_.history.tally().pooled;
      if (!is_pooled)
        pool().take({stored.object, stored.block + i}, number,
                    holder_for(record_of(stored.object)));
      pool().move_link(number, Pool::Holder::kNobody, Pool::Holder::kFile);
      links.emplace_back(to.block + (first + i - from.block), number);
    }
    if (is_pooled) continue;
    InodeRecord holder = record_of(stored.object);
    holder.has_links = true;
    save_record(stored.object, holder);
  }

  InodeRecord record = clear_bytes(target, to.block * kBlockSize, (to.block + count) * kBlockSize);
  change_blocks(target, record, {to.block * kBlockSize, count * kBlockSize}, [&] {
    for (const auto& [block, number] : links) {
      keep_holes(target, block, block + 1);
      store_.adopt(target, block, {number, kLink});
    }
    record.attributes.blocks += added;
  });
  record.has_links |= added > 0;
  record.attributes.size = std::max(record.attributes.size, size);
  record.attributes.modified = record.attributes.changed = now;
  save_record(target, record);
  return 0;
}

}  // namespace understudy::volume
