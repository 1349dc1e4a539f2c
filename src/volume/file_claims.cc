// Keeps room for files that are being saved over. See claim.h.
#include "volume/dense.h"
#include "volume/file_system.h"
#include "volume/store.h"

namespace understudy::volume {

uint64_t Claim::index_left() const {
  return left > 0 && index > 0 ? std::min<uint64_t>(index, most_index_for_holes(whole, reach)) : 0;
}

uint64_t Claim::blocks_in_volume() const {
  return with_index(whole) - with_index(whole - left) + index_left() + xattrs +
         with_index_among(copies, whole);
}

bool Claim::spend_on(uint64_t block, bool is_hole) {
  if (!is_hole && block == open_block) return true;
  if (is_hole ? left_from(block) == 0 : copies == 0) return false;
  --(is_hole ? left : copies);
  return true;
}

uint64_t Claim::left_from(uint64_t block) const {
  const bool is_scattered = -index > static_cast<int64_t>(most_index(whole, whole));
  return is_scattered ? 0 : std::min(left, reach - std::min(reach, block));
}

Claim FileSystem::claim_of(Inode file) const {
  const auto found = claims_.find(file);
  return found != claims_.end() ? found->second : Claim();
}

void FileSystem::set_claim(Inode file, std::optional<Claim> claim) {
  const auto count = [this](const Claim& each, int sign) {
    claimed_ += sign * each.blocks_in_volume();
    header_.quotas.count(each, sign);
  };
  count(claim_of(file), -1);
  if (claim) {
    count(claims_[file] = *claim, 1);
  } else {
    claims_.erase(file);
  }
}

void FileSystem::add_claim(Inode file, uint64_t blocks, uint64_t reach, int64_t index) {
  const InodeRecord record = record_of(file);
  Claim claim = claim_of(file);
  claim.left += blocks;
  claim.index = index;
  claim.whole = record.attributes.blocks + claim.left;
  claim.reach = std::max({claim.reach, reach, claim.whole});
  claim.uid = record.attributes.uid;
  claim.folder = record.folder;
  set_claim(file, claim);
}

void FileSystem::follow_claim(Inode file, const InodeRecord& before, const InodeRecord& after) {
  Claim claim = claims_.at(file);
  const uint64_t had = before.attributes.blocks;
  const uint64_t growth = std::max(after.attributes.blocks, had) - had;
  const uint64_t from_left = std::min(claim.left, growth);
  claim.left -= from_left;
  claim.links -= std::min(claim.links, growth - from_left);
  const uint64_t xattrs = blocks_for(before.xattr_bytes);
  const uint64_t regained = std::max(blocks_for(after.xattr_bytes), xattrs) - xattrs;
  claim.xattrs -= std::min(claim.xattrs, regained);
  claim.uid = after.attributes.uid;
  claim.folder = after.folder;
  set_claim(file, claim);
}

void FileSystem::claim_copies(Inode file, uint64_t blocks) {
  Claim claim = claims_.at(file);
  claim.copies = blocks;
  set_claim(file, claim);
}

void FileSystem::spend_copies(Inode file, uint64_t first, uint64_t end) {
  const uint64_t copies = claim_of(file).copies;
  if (copies == 0 || first >= end) return;
  const uint64_t shared = shared_blocks(file, first * kBlockSize, end * kBlockSize);
  claim_copies(file, copies - std::min(copies, shared));
}

void FileSystem::note_use_of_claim(Inode file, uint64_t first, uint64_t end) {
  const auto found = claims_.find(file);
  if (found == claims_.end() || first >= found->second.reach) return;
  found->second.open_block = end - 1;
}

uint64_t FileSystem::shared_blocks(Inode file, uint64_t start, uint64_t end) {
  if (!may_share_blocks(file)) return 0;
  Tree& tree = store_.tree();
  uint64_t count = 0;
  for (auto block = tree.next_block(file, blocks_for(start), blocks_for(end)); block;
       block = tree.next_block(file, *block + 1, blocks_for(end))) {
    count += is_kept(file, *block) ? 1 : 0;
  }
  return count;
}

}  // namespace understudy::volume
