// Keeps room for files that are being saved over. See claim.h.
#include "volume/dense.h"
#include "volume/file_system.h"
#include "volume/store.h"

namespace understudy::volume {
namespace {

// The index that so many of its last blocks add to a dense file.
uint64_t index_of_last(const Claim& claim, uint64_t blocks) {
  return with_index(claim.whole) - with_index(claim.whole - blocks) - blocks;
}

uint64_t blocks_lent_by(const Claim& claim) {
  return claim.blocks() - claim.blocks_before(claim.lent) + index_of_last(claim, claim.lent) +
         with_index_among(claim.copies, claim.whole);
}

uint64_t blocks_kept_by(const Claim& claim) {
  return claim.blocks_before(claim.lent) + index_of_last(claim, claim.left) -
         index_of_last(claim, claim.lent);
}

}  // namespace

uint64_t Claim::index_left() const {
  return left > 0 && index > 0 ? std::min<uint64_t>(index, most_index_for_holes(whole, reach)) : 0;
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
    claimed_ += sign * blocks_kept_by(each);
    lent_ += sign * blocks_lent_by(each);
    header_.quotas.count(each, sign);
  };
  const Claim old = claim_of(file);
  count(old, -1);
  if (claim) {
    claim->lent = std::min(claim->lent, claim->left);
    claim->yielded = std::min(claim->yielded, claim->lent);
    count(claims_[file] = *claim, 1);
  } else {
    claims_.erase(file);
  }
  yields_.follow(quotas(), old, claim.value_or(Claim()));
}

void FileSystem::take_from_quotas(Inode file, uint64_t blocks) {
  InodeRecord larger = record_of(file);
  larger.attributes.blocks += blocks;
  yields_.follow(quotas(), record_of(file), larger, {});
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

void FileSystem::limit_claim(Inode file, uint64_t whole) {
  Claim claim = claim_of(file);
  if (claim.whole <= whole) return;
  claim.left -= std::min(claim.left, claim.whole - whole);
  claim.lent -= std::min(claim.lent, claim.whole - whole);
  claim.yielded -= std::min(claim.yielded, claim.whole - whole);
  claim.whole = whole;
  set_claim(file, claim);
}

void FileSystem::lend_claim(Inode file, uint64_t blocks) {
  Claim claim = claim_of(file);
  if (claim.lent == claim.left) return;
  claim.lent += std::min(blocks, claim.left - claim.lent);
  set_claim(file, claim);
}

void FileSystem::yield_loan(Inode file) {
  Claim claim = claim_of(file);
  if (std::exchange(claim.yielded, claim.lent) != claim.lent) set_claim(file, claim);
}

void FileSystem::yield_xattrs(Inode file) {
  Claim claim = claim_of(file);
  if (std::exchange(claim.held_xattrs, 0) != 0) set_claim(file, claim);
}

uint64_t FileSystem::room_to_return(Inode file, uint64_t yielded) {
  const uint64_t room = room_at(file, attributes(file).uid).blocks;
  if (yielded <= room) return room;
  const Claim claim = claim_of(file);
  const Amount grace = grace_for(record_of(file), claim.uid);
  return std::clamp(yields_.room_for(quotas(), claim, grace), room, yielded);
}

uint64_t FileSystem::claimed_blocks() const {
  return claimed_ + lent_ - std::min(lent_, most_lent_);
}

void FileSystem::follow_claim(Inode file, const InodeRecord& before, const InodeRecord& after) {
  Claim claim = claims_.at(file);
  const uint64_t had = before.attributes.blocks;
  claim.left -= std::min(claim.left, std::max(after.attributes.blocks, had) - had);
  const uint64_t xattrs = blocks_for(before.xattr_bytes);
  const uint64_t regained = std::max(blocks_for(after.xattr_bytes), xattrs) - xattrs;
  claim.xattrs -= std::min(claim.xattrs, regained);
  claim.held_xattrs -= std::min(claim.held_xattrs, regained);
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
  Claim& claim = found->second;
  claim.open_block = end - 1;
  ++claim.uses;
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
