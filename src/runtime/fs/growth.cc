#include "runtime/fs/growth.h"

#include "runtime/fs/mounts.h"
#include "runtime/fs/reaper.h"
#include "runtime/host/host.h"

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

void release(const VolumeNode& file) {
  if (file.is_regular() && store().is_orphan(file.inode()) && reaper().wants(file.inode())) {
    reaper().take(file.inode());
  }
  store().release(file.inode());
}

}  // namespace

Growth::Growth(const VolumeNode& place, uint64_t bytes, std::optional<uint32_t> owner)
    : blocks_before_(server_blocks()) {
  if (is_drawing) return;
  const uint64_t most = bytes / volume::kBlockSize * 2 + kOverheadBlocks;
  if (!reserves().has_claims() && reserves().common_room(blocks_before_) > most) return;
  account_ = account_of(place, owner.value_or(place.attributes().uid));
  is_drawing = true;
  allow_blocks(reserves().room_of(*account_, blocks_before_));
}

Growth::~Growth() {
  if (!account_) return;
  is_drawing = false;
  reserves().grew(*account_, blocks_before_, server_blocks(), host.clocks.monotonic());
  allow_common_room();
}

Cut::Cut(const VolumeNode& file)
    : file_(file.inode()), blocks_before_(server_blocks()), doomed_before_(reaper().blocks()) {
  if (!reserves().has_claims() && reserves().common_room(blocks_before_) > 0) return;
  account_ = account_of(file, file.attributes().uid);
}

Cut::~Cut() {
  if (!account_) return;
  // The inode in which the reaper holds them may take a block, which is not the file's loss.
  const uint64_t freed = blocks_before_ - std::min(blocks_before_, server_blocks());
  reserves().cut(*account_, file_, std::max(freed, reaper().blocks() - doomed_before_),
                 host.clocks.monotonic());
  allow_common_room();
}

// A file may have been made under another account, and then renamed or given away. So its removal
// counts for its present account only if that has drawn.
void release_file(const VolumeNode& file) {
  if (!reserves().has_claims() || !file.is_regular()) return release(file);
  const uint64_t before = server_blocks();
  reserves().closed(file.inode(), before);
  const Attributes facts = file.attributes();
  const auto account = facts.links == 0 ? std::optional(account_of(file, facts.uid)) : std::nullopt;
  release(file);
  if (account && reserves().has_drawn(*account))
    reserves().shrank(*account, before, server_blocks());
  allow_common_room();
}

void expire_cuts() {
  if (!reserves().has_claims()) return;
  reserves().expire(host.clocks.monotonic(), server_blocks());
  allow_common_room();
}

uint64_t room_at(const VolumeNode& place, uint32_t owner) {
  const uint64_t blocks = reserves().room_of(account_of(place, owner), server_blocks());
  allow_common_room();
  return blocks * volume::kBlockSize;
}

}  // namespace understudy::runtime::fs
