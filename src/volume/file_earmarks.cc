// Keeps room for files that are being saved over. See earmark.h.
#include "volume/dense.h"
#include "volume/file_system.h"
#include "volume/store.h"

namespace understudy::volume {

uint64_t Earmark::index_left() const {
  return left > 0 && index > 0 ? std::min<uint64_t>(index, most_index_for_holes(whole, reach)) : 0;
}

uint64_t Earmark::blocks_in_volume() const {
  return with_index(whole) - with_index(whole - left) + index_left() + xattrs +
         with_index_among(copies, whole);
}

bool Earmark::spend_on(uint64_t block, bool is_hole) {
  if (!is_hole && block == open_block) return true;
  if (is_hole ? left_from(block) == 0 : copies == 0) return false;
  --(is_hole ? left : copies);
  return true;
}

uint64_t Earmark::left_from(uint64_t block) const {
  const bool is_scattered = -index > static_cast<int64_t>(most_index(whole, whole));
  return is_scattered ? 0 : std::min(left, reach - std::min(reach, block));
}

Earmark FileSystem::earmark_of(Inode file) const {
  const auto found = earmarks_.find(file);
  return found != earmarks_.end() ? found->second : Earmark();
}

void FileSystem::set_earmark(Inode file, std::optional<Earmark> earmark) {
  const auto count = [this](const Earmark& each, int sign) {
    earmarked_ += sign * each.blocks_in_volume();
    header_.quotas.tally().count(each, sign);
  };
  count(earmark_of(file), -1);
  if (earmark) {
    count(earmarks_[file] = *earmark, 1);
  } else {
    earmarks_.erase(file);
  }
}

void FileSystem::add_earmark(Inode file, uint64_t blocks, uint64_t reach, int64_t index) {
  const InodeRecord record = record_of(file);
  Earmark earmark = earmark_of(file);
  earmark.left += blocks;
  earmark.index = index;
  earmark.whole = record.attributes.blocks + earmark.left;
  earmark.reach = std::max({earmark.reach, reach, earmark.whole});
  earmark.uid = record.attributes.uid;
  earmark.folder = record.folder;
  set_earmark(file, earmark);
}

void FileSystem::follow_earmark(Inode file, const InodeRecord& before, const InodeRecord& after) {
  Earmark earmark = earmarks_.at(file);
  const uint64_t had = before.attributes.blocks;
  const uint64_t growth = std::max(after.attributes.blocks, had) - had;
  const uint64_t from_left = std::min(earmark.left, growth);
  earmark.left -= from_left;
  earmark.links -= std::min(earmark.links, growth - from_left);
  const uint64_t xattrs = blocks_for(before.xattr_bytes);
  const uint64_t regained = std::max(blocks_for(after.xattr_bytes), xattrs) - xattrs;
  earmark.xattrs -= std::min(earmark.xattrs, regained);
  earmark.uid = after.attributes.uid;
  earmark.folder = after.folder;
  set_earmark(file, earmark);
}

void FileSystem::earmark_copies(Inode file, uint64_t blocks) {
  Earmark earmark = earmarks_.at(file);
  earmark.copies = blocks;
  set_earmark(file, earmark);
}

void FileSystem::spend_copies(Inode file, uint64_t first, uint64_t end) {
  const uint64_t copies = earmark_of(file).copies;
  if (copies == 0 || first >= end) return;
  const uint64_t shared = shared_blocks(file, first * kBlockSize, end * kBlockSize);
  earmark_copies(file, copies - std::min(copies, shared));
}

void FileSystem::note_use_of_earmark(Inode file, uint64_t first, uint64_t end) {
  const auto found = earmarks_.find(file);
  if (found == earmarks_.end() || first >= found->second.reach) return;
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
