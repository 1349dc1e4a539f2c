#include "runtime/fs/growth.h"

#include "runtime/fs/mounts.h"
#include "runtime/fs/old_versions.h"
#include "runtime/fs/reaper.h"
#include "volume/dense.h"

namespace understudy::runtime::fs {
namespace {

// More than any call adds besides its content.
constexpr uint64_t kOverheadBlocks = 128;

bool is_drawing = false;

// By the innermost mount that holds the file. One without a name belongs to the volume's root.
Reserves::Account account_of(const VolumeNode& place, uint32_t owner) {
  Inode directory = place.directory();
  for (Inode below = directory; directory != volume::kRootInode;) {
    const Attributes facts = store().attributes(directory);
    if (facts.links == 0) break;
    for (const Mounts::Mount& mount : mounts().all()) {
      if (mount.root->key() != NodeKey{Device::kVolume, directory}) continue;
      const bool is_data = mount.kind == Mounts::Kind::kData;
      return {directory, is_data ? below : 0, is_data, owner == 0};
    }
    below = std::exchange(directory, facts.parent);
  }
  return {.folder = volume::kRootInode, .is_roots = owner == 0};
}

// What `work` frees pays off the debt of the file's account, and no other's. But a file may have
// been made under another account, and then renamed or given away. So that holds only if its
// present account has drawn.
void give_back(const VolumeNode& file, const std::function<void()>& work) {
  if (!reserves().has_debts()) return work();
  const Reserves::Account account = account_of(file, file.attributes().uid);
  if (!reserves().has_drawn(account)) return work();
  const uint64_t before = taken_blocks();
  work();
  reserves().shrank(account, before, taken_blocks());
  allow_common_room();
}

}  // namespace

Growth::Growth(const VolumeNode& place, uint64_t bytes, std::optional<uint32_t> owner) {
  if (is_drawing) return;
  blocks_before_ = taken_blocks();
  const uint64_t most = bytes / volume::kBlockSize * 2 + kOverheadBlocks;
  if (!reserves().has_debts() && reserves().common_room(blocks_before_) > most) return;
  account_ = account_of(place, owner.value_or(place.attributes().uid));
  is_drawing = true;
  room_ = reserves().room_of(*account_, blocks_before_);
  allow_blocks(room_);
  if (store().earmarks().contains(place.inode())) allow_copies();
}

void Growth::allow_copies() const {
  if (account_) store().set_overdraft(std::max(room_below_ceiling(), room_) - room_);
}

Growth::~Growth() {
  if (!account_) return;
  is_drawing = false;
  store().set_overdraft(0);
  // What has passed the limit comes out of nobody's reserve.
  reserves().grew(*account_, blocks_before_, std::min(taken_blocks(), blocks_before_ + room_));
  allow_common_room();
}

void end_earmark(const VolumeNode& file, bool with_xattrs) {
  const Inode inode = file.inode();
  if (!store().earmarks().contains(inode)) return;
  const volume::Earmark earmark = store().earmark_of(inode);
  std::optional<volume::Earmark> rest;
  if (!with_xattrs && earmark.xattrs > 0)
    rest = {.xattrs = earmark.xattrs, .uid = earmark.uid, .folder = earmark.folder};
  give_back(file, [&] { store().set_earmark(inode, rest); });
}

void release_file(const VolumeNode& file) {
  const Inode inode = file.inode();
  end_earmark(file, true);
  if (file.is_directory() && store().is_orphan(inode)) old_versions().forget(inode);
  if (!file.is_regular() || !store().is_orphan(inode)) return store().release(inode);
  give_back(file, [&] {
    old_versions().forget(inode);
    if (reaper().wants(inode)) reaper().take(inode);
    store().release(inode);
  });
}

bool has_room_to_write(const VolumeNode& file, uint64_t offset, uint64_t length) {
  const Growth growth(file, length);
  return store().has_room_to_write(file.inode(), offset, length);
}

uint64_t require_room(const VolumeNode& file, uint64_t holes, uint64_t for_each_stored) {
  const uint32_t owner = file.attributes().uid;
  const uint64_t room = room_at(file, owner) / volume::kBlockSize;
  const volume::Earmark earmark = store().earmark_of(file.inode());
  const uint64_t kept = earmark.left + (for_each_stored > 1 ? earmark.links : 0);
  const uint64_t needed = holes - std::min(holes, kept);
  if (needed > store().quota_at(file.inode(), owner).room().blocks)
    checked(file.noting_refusal(-EDQUOT));
  if (volume::with_index(needed / for_each_stored) > room) checked(file.noting_refusal(-ENOSPC));
  return needed;
}

void keep_room(const VolumeNode& file, uint64_t end, uint64_t blocks, bool are_links) {
  const Growth growth(file, blocks * volume::kBlockSize);
  const Inode inode = file.inode();
  store().add_earmark(inode, are_links ? 0 : blocks, volume::blocks_for(end),
                      store().earmark_of(inode).index);
  volume::Earmark earmark = store().earmark_of(inode);
  earmark.links += are_links ? blocks : 0;
  store().set_earmark(inode, earmark);
}

void keep_room_for_xattrs(const VolumeNode& file, uint64_t blocks) {
  const Inode inode = file.inode();
  if (!store().earmarks().contains(inode)) store().add_earmark(inode, 0, 0, 0);
  volume::Earmark earmark = store().earmark_of(inode);
  earmark.xattrs += blocks;
  store().set_earmark(inode, earmark);
}

void keep_room_for_copies(const VolumeNode& file, uint64_t blocks) {
  const Growth growth(file, blocks * volume::kBlockSize);
  if (store().earmarks().contains(file.inode())) store().earmark_copies(file.inode(), blocks);
}

uint64_t room_at(const VolumeNode& place, uint32_t owner) {
  const uint64_t blocks = reserves().room_of(account_of(place, owner), taken_blocks());
  allow_common_room();
  return blocks * volume::kBlockSize;
}

}  // namespace understudy::runtime::fs
