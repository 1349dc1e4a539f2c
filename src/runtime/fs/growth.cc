#include "runtime/fs/growth.h"

#include "runtime/fs/mounts.h"

namespace understudy::runtime::fs {
namespace {

// More than any call adds besides its content.
constexpr uint64_t kOverheadBlocks = 128;

bool is_drawing = false;

// The innermost mount that holds the file. One without a name belongs to the volume's root.
Inode folder_of(const VolumeNode& place) {
  Inode directory = place.directory();
  for (; directory != volume::kRootInode; directory = store().attributes(directory).parent) {
    if (store().attributes(directory).links == 0) return volume::kRootInode;
    for (const Mounts::Mount& mount : mounts().all()) {
      if (mount.root->key() == NodeKey{Device::kVolume, directory}) return directory;
    }
  }
  return directory;
}

Reserves::Account account_of(const VolumeNode& place, uint32_t owner) {
  return folder_of(place) * 2 + (owner == 0 ? 0 : 1);
}

}  // namespace

Growth::Growth(const VolumeNode& place, uint64_t bytes, std::optional<uint32_t> owner)
    : blocks_before_(server_blocks()) {
  if (is_drawing) return;
  const uint64_t most = bytes / volume::kBlockSize * 2 + kOverheadBlocks;
  if (!reserves().has_debts() && reserves().common_room(blocks_before_) > most) return;
  account_ = account_of(place, owner.value_or(place.attributes().uid));
  is_drawing = true;
  allow_blocks(reserves().room_of(*account_, blocks_before_));
}

Growth::~Growth() {
  if (!account_) return;
  is_drawing = false;
  reserves().grew(*account_, blocks_before_, server_blocks());
  allow_common_room();
}

uint64_t room_at(const VolumeNode& place, uint32_t owner) {
  const uint64_t blocks = reserves().room_of(account_of(place, owner), server_blocks());
  allow_common_room();
  return blocks * volume::kBlockSize;
}

}  // namespace understudy::runtime::fs
