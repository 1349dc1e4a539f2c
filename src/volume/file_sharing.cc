// Lets one file share another's blocks. See pool.h.
#include "volume/file_system.h"
#include "volume/pool.h"
#include "volume/whereabouts.h"

namespace understudy::volume {

Pool FileSystem::pool() {
  return {store_, header_.history.blocks};
}

int FileSystem::share(const Place& from, const Place& to, uint64_t count, uint64_t size,
                      FileTime now) {
  Tree& tree = store_.tree();
  INVARIANT(!tree.has_losses());
  const Inode target = to.object;
  const std::vector<Whereabouts::Run> runs =
      whereabouts_of(from.object).runs(from.block, from.block + count);
  uint64_t added = 0;
  uint64_t removed = 0;
  for (const Whereabouts::Run& run : runs) added += run.count;
  for (const Whereabouts::Run& run : whereabouts_of(target).runs(to.block, to.block + count))
    removed += run.count;
  if (added - std::min(added, removed) > room_at(target, attributes(target).uid).blocks)
    return -EDQUOT;
  if (added > 0 && free_blocks() == 0) return -ENOSPC;

  // The new links are counted first, since the target may hold the only old ones.
  std::vector<std::pair<uint64_t, uint64_t>> links;  // The target's blocks, and the pool's.
  for (const auto& [first, length, stored] : runs) {
    const bool is_pooled = stored.object == Pool::kBlocks;
    for (uint64_t i = 0; i < length; ++i) {
      const uint64_t number = is_pooled ? stored.block + i : ++header_.history.pooled;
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
  for (const auto& [block, number] : links) {
    keep_holes(target, block, block + 1);
    store_.adopt(target, block, {number, kLink});
  }
  record.has_links |= added > 0;
  record.attributes.blocks += added;
  record.attributes.size = std::max(record.attributes.size, size);
  record.attributes.modified = record.attributes.changed = now;
  save_record(target, record);
  return 0;
}

}  // namespace understudy::volume
