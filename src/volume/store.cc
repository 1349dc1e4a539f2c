#include "volume/store.h"

#include <algorithm>
#include <array>

#include "base/hash.h"

namespace understudy::volume {
namespace {

// The most blocks in one system call: few enough to be hashed while still in the processor's cache.
constexpr size_t kLongestRun = 64;

// Writing dirty metadata holds the caller up, so it is left to a checkpoint until there is this
// many times the cache's limit.
constexpr size_t kSpillFactor = 2;

using Block = std::array<uint8_t, kBlockSize>;

// Calls `whole` for the blocks that a byte range covers, and `partial` for those that it cuts.
template <class Span, class Whole, class Partial>
void split_at_blocks(uint64_t offset, Span bytes, Whole whole, Partial partial) {
  while (!bytes.empty()) {
    const size_t within = offset % kBlockSize;
    size_t length = std::min(bytes.size(), kBlockSize - within);
    if (length == kBlockSize) {
      length = std::min(bytes.size() / kBlockSize, kLongestRun) * kBlockSize;
      whole(offset / kBlockSize, bytes.first(length));
    } else {
      partial(offset / kBlockSize, within, bytes.first(length));
    }
    offset += length;
    bytes = bytes.subspan(length);
  }
}

// Calls `visit(first, count)` for each run of consecutive addresses, and for each hole.
template <class Visit>
void for_each_run(std::span<const Pointer> pointers, Visit visit) {
  for (size_t first = 0, end = 0; first < pointers.size(); first = end) {
    const Address start = pointers[first].address;
    for (end = first + 1; start != 0 && end < pointers.size(); ++end) {
      if (pointers[end].address != start + (end - first)) break;
    }
    visit(first, end - first);
  }
}

}  // namespace

Store::Store(const Folder& folder, Part part, Access access)
    : part_(part), file_(std::in_place, folder, part, access), source_(*file_) {}

Store::Store(BlockSource& source, const Checkpoint& checkpoint)
    : part_(kFiles), source_(source), space_(std::in_place, Bitmap()) {
  tree_.emplace(source_, *space_, checkpoint.seed, checkpoint.roots[part_]);
}

void Store::load(const Manifest& manifest) {
  space_.emplace(Bitmap(manifest.used[part_]));
  tree_.emplace(source_, *space_, manifest.checkpoint.seed, manifest.checkpoint.roots[part_]);
}

void Store::read(Object object, uint64_t offset, MutableBytes into) {
  split_at_blocks(
      offset, into,
      [&](uint64_t first, MutableBytes blocks) { read_blocks(object, first, blocks); },
      [&](uint64_t number, size_t within, MutableBytes part) {
        Block block;
        read_blocks(object, number, block);
        std::copy_n(&block[within], part.size(), part.begin());
      });
}

void Store::read_blocks(Object object, uint64_t first, MutableBytes into) {
  limit_cache();
  const size_t count = into.size() / kBlockSize;
  std::array<Pointer, kLongestRun> pointers;
  for (size_t i = 0; i < count; ++i) {
    if (const Slot* slot = tree_->find({object, first + i})) pointers[i] = slot->pointer;
  }
  for_each_run({pointers.data(), count}, [&](size_t start, size_t length) {
    const MutableBytes run = into.subspan(start * kBlockSize, length * kBlockSize);
    if (pointers[start].address == 0) return std::fill(run.begin(), run.end(), 0);
    source_.read_run({object, first + start}, {&pointers[start], length}, run);
    for (size_t i = start; i < start + length; ++i) {
      if (!is_sound(into.subspan(i * kBlockSize, kBlockSize), pointers[i], tree_->seed())) {
        std::fill(run.begin(), run.end(), 0);
        source_.fail(pointers[i].address);
      }
    }
  });
}

uint64_t Store::write(Object object, uint64_t offset, ByteView bytes) {
  uint64_t added = 0;
  split_at_blocks(
      offset, bytes,
      [&](uint64_t first, ByteView blocks) { added += write_blocks(object, first, blocks); },
      [&](uint64_t number, size_t within, ByteView part) {
        Block block;
        read_blocks(object, number, block);
        std::copy(part.begin(), part.end(), &block[within]);
        added += write_blocks(object, number, block);
      });
  return added;
}

uint64_t Store::write_blocks(Object object, uint64_t first, ByteView blocks) {
  limit_cache();
  const size_t count = blocks.size() / kBlockSize;
  std::array<Pointer, kLongestRun> pointers;
  uint64_t added = 0;
  for (size_t i = 0; i < count; ++i) {
    Slot& slot = tree_->open(object, first + i);
    INVARIANT(!slot.node);
    Pointer& pointer = slot.pointer;
    if (pointer.address == 0) {
      ++added;
      pointer.address = space_->allocate();
    } else if (!space_->is_fresh(pointer.address)) {
      space_->release(pointer.address);
      pointer.address = space_->allocate();
    }
    pointer.hash = hash_of(blocks.subspan(i * kBlockSize, kBlockSize), tree_->seed());
    pointers[i] = pointer;
  }
  for_each_run({pointers.data(), count}, [&](size_t start, size_t length) {
    file_->write(pointers[start].address, blocks.subspan(start * kBlockSize, length * kBlockSize));
  });
  return added;
}

uint64_t Store::zero(Object object, uint64_t first, uint64_t end) {
  limit_cache();
  const uint64_t head_end = std::min(end, blocks_for(first) * kBlockSize);
  const uint64_t tail = std::max(head_end, end - end % kBlockSize);
  zero_within_block(object, first, head_end);
  zero_within_block(object, tail, end);
  return tree_->erase_blocks(object, head_end / kBlockSize, tail / kBlockSize);
}

void Store::zero_within_block(Object object, uint64_t first, uint64_t end) {
  static constexpr Block kZeros{};
  if (first < end && has(object, first / kBlockSize)) {
    write(object, first, ByteView(kZeros).first(end - first));
  }
}

void Store::adopt(Object object, uint64_t block, const Pointer& pointer) {
  limit_cache();
  tree_->erase_blocks(object, block, block + 1);
  space_->claim(pointer.address);
  tree_->open(object, block).pointer = pointer;
}

ByteView Store::view(Object object, uint64_t block) {
  limit_cache();
  Slot* slot = tree_->find({object, block});
  return slot != nullptr ? tree_->load(*slot, {object, block}).content : ByteView();
}

MutableBytes Store::edit(Object object, uint64_t block) {
  limit_cache();
  ++edits_;
  return tree_->edit(tree_->open(object, block), 0).content;
}

bool Store::matches(const Place& place, uint64_t hash) {
  limit_cache();
  const Slot* slot = tree_->find(place);
  return slot != nullptr && slot->is_stored() && slot->pointer.hash == hash;
}

uint64_t Store::next_hole(Object object, uint64_t from, uint64_t end) {
  for (; from < end && has(object, from); ++from) limit_cache();
  return from;
}

void Store::limit_cache() {
  if (tree_->cached_bytes() <= unevictable_ + cache_limit_ || has_unwritten_) return;
  tree_->evict();
  if (tree_->cached_bytes() > kSpillFactor * cache_limit_) {
    spill();
    tree_->evict();
  }
  unevictable_ = tree_->cached_bytes();
}

void Store::spill() {
  tree_->seal(sealed_);
  write_sealed();
}

void Store::write_sealed() {
  const std::vector<Sealed::Block>& blocks = sealed_.blocks;
  ByteView rest = sealed_.bytes;
  Bytes run;
  for (size_t i = 0; i < blocks.size(); ++i) {
    append(run, rest.first(blocks[i].size));
    rest = rest.subspan(blocks[i].size);
    const size_t count = blocks_for(run.size());
    run.resize(count * kBlockSize);
    const bool continues = i + 1 < blocks.size() && blocks[i + 1].address == blocks[i].address + 1;
    if (continues && count < kLongestRun) continue;
    file_->write(blocks[i].address + 1 - count, run);
    run.clear();
  }
  sealed_.blocks.clear();
  sealed_.bytes.clear();
}

Frozen Store::freeze() {
  INVARIANT(!has_unwritten_);
  has_unwritten_ = true;
  unevictable_ = 0;
  tree_->seal(sealed_);
  return {.root = tree_->root(), .used = space_->cut()};
}

void Store::make_durable() {
  write_sealed();
  has_unwritten_ = false;
  file_->sync();
}

Stores::Stores(const Folder& folder, Access access)
    : folder_(folder), files_(folder, kFiles, access), attachments_(folder, kAttachments, access) {
  // The last writer may have died between renaming a manifest and syncing the folder. Its
  // predecessor's blocks must not be reused while a power loss could bring it back.
  if (access == Access::kWrite) folder_->sync_names();
}

void Stores::load(const Manifest& manifest) {
  for (const Part part : kParts) (*this)[part].load(manifest);
}

void Stores::commit(Checkpoint checkpoint, const PerPart<Frozen>& frozen,
                    const PerPart<Kept>& kept) {
  Manifest manifest{.checkpoint = std::move(checkpoint)};
  for (const Part part : kParts) {
    manifest.checkpoint.roots[part] = frozen[part].root;
    manifest.used[part] = frozen[part].used->runs();
  }
  save_manifest(folder_, manifest);
  for (const Part part : kParts) (*this)[part].committed(kept[part]);
}

void Stores::commit_now(Checkpoint checkpoint) {
  PerPart<Frozen> frozen;
  for (const Part part : kParts) {
    frozen[part] = (*this)[part].freeze();
    (*this)[part].make_durable();
  }
  commit(std::move(checkpoint), frozen, {});
}

}  // namespace understudy::volume
