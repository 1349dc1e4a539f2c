// Follows a portion to the versions and the pool, where its blocks are stored.
#include "volume/file_system.h"
#include "volume/inode_table.h"
#include "volume/pool.h"
#include "volume/whereabouts.h"

namespace understudy::volume {
namespace {

Portion index_of(Object object, uint64_t first, uint64_t end) {
  return Portion::of_index(object, first * kBlockSize, end * kBlockSize);
}

// An object of one block has none of its own.
bool has_index(Store& store, Object object) {
  const Slot* root = store.tree().find_root(object);
  return root != nullptr && root->pointer.height > 0;
}

bool trace_links(const Whereabouts& where, uint64_t start, uint64_t end,
                 const FileSystem::IsAtHand& is_at_hand) {
  bool has_all = true;
  for (const auto& [first, count, stored] : where.runs(start / kBlockSize, blocks_for(end))) {
    if (stored.object != Pool::kBlocks) continue;
    for (const Portion& portion : Pool::portions_to_count(stored.block, count))
      has_all &= is_at_hand(portion);
  }
  return has_all;
}

}  // namespace

bool FileSystem::leads_elsewhere(const Portion& portion) {
  return is_past(portion.object) ||
         (history().pooled != 0 && portion.kind == Portion::Kind::kContent &&
          portion.object < Pool::kCounts && record_of(portion.object).has_links);
}

bool FileSystem::trace(const Portion& portion, const IsAtHand& is_at_hand) {
  if (!leads_elsewhere(portion)) return is_at_hand(portion);
  const Whereabouts where = whereabouts_of(portion.object);
  const bool is_content = portion.kind == Portion::Kind::kContent;
  bool has_all = true;
  for (const Whereabouts::Layer& layer : where.all()) {
    if (portion.kind != Portion::Kind::kNames && !has_index(store_, layer.object)) continue;
    has_all &=
        is_at_hand(is_content ? index_of(layer.object, portion.first, portion.end())
                              : Portion{portion.kind, layer.object, portion.first, portion.count});
  }
  if (!has_all || !is_content) return has_all;
  for (const auto& [first, count, stored] : where.runs(portion.first, portion.end())) {
    has_all &= is_at_hand({portion.kind, stored.object, stored.block, count});
  }
  return has_all;
}

bool FileSystem::trace_inode(Inode inode, const IsAtHand& is_at_hand) {
  const auto has_record = [&](Inode each) {
    return each == 0 || is_at_hand(Portion::of_inode(each));
  };
  if (!has_record(untagged(inode))) return false;
  if (slot_for(inode).inode != inode && !has_inode(store_, untagged(inode))) return true;
  Lineage lineage = record_of(untagged(inode)).lineage;
  // Changing a record may change its neighbours.
  if (!is_past(inode)) return has_record(lineage.older) && has_record(lineage.newer);
  const SnapshotNumber number = history().snapshot_of(inode).value_or(UINT32_MAX);
  for (; lineage.since > number && lineage.older != 0; lineage = record_of(lineage.older).lineage) {
    if (!has_record(lineage.older)) return false;
  }
  return true;
}

bool FileSystem::trace_change(Inode file, uint64_t start, uint64_t end,
                              const IsAtHand& is_at_hand) {
  const InodeRecord record = record_of(file);
  bool has_all = is_at_hand(Portion::of_index(file, start, end));
  if (const Inode older = record.lineage.older) {
    has_all &= is_at_hand(Portion::of_inode(older)) &&
               (!has_index(store_, older) || start / kBlockSize >= record_of(older).lineage.reach ||
                is_at_hand(Portion::of_index(older, start, end)));
  }
  if (!has_all || history().pooled == 0 || !(record.has_links || record.is_version()))
    return has_all;
  Whereabouts own(store_);
  own.add_beneath({file, kObjectBlocks});
  return trace_links(own, start, end, is_at_hand);
}

bool FileSystem::trace_sharing(Inode file, uint64_t start, uint64_t end,
                               const IsAtHand& is_at_hand) {
  return trace(Portion::of_index(file, start, end), is_at_hand) &&
         trace_links(whereabouts_of(file), start, end, is_at_hand);
}

}  // namespace understudy::volume
