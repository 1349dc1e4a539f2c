#include "volume/store.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/hash.h"
#include "volume/reader.h"
#include "volume/spare.h"

namespace understudy::volume {
namespace {

// The most blocks in one system call: few enough to be hashed while still in the processor's cache.
constexpr size_t kLongestRun = 64;

// A cut holds the server up while it seals them, for about 3 µs each.
constexpr uint64_t kMostDirtyBlocks = 2048;

using Block = std::array<uint8_t, kBlockSize>;
using Pointers = boost::container::static_vector<Pointer, kLongestRun>;

constexpr Block kZeros{};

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

// Calls `visit(start, run)` for each run of consecutive addresses.
template <class Visit>
void for_each_run(const Pointers& pointers, Visit visit) {
  for (size_t start = 0, end = 0; start < pointers.size(); start = end) {
    end = start + 1;
    if (pointers[start].address == 0) continue;
    while (end < pointers.size() && pointers[end].address == pointers[end - 1].address + 1) ++end;
    visit(start, std::span(&pointers[start], end - start));
  }
}

void write_runs(BlockFile& file, const Pointers& pointers, ByteView blocks) {
  for_each_run(pointers, [&](size_t start, std::span<const Pointer> run) {
    file.write(run.front().address, blocks_of(blocks, start, start + run.size()));
  });
}

uint64_t chain(uint64_t so_far, uint64_t hash) {
  return hash_of({reinterpret_cast<const uint8_t*>(&hash), sizeof hash}, so_far);
}

}  // namespace

Store::Store(const Folder& folder, Part part, Access access)
    : part_(part), file_(std::in_place, folder, part, access), source_(*file_) {}

Store::Store(BlockSource& source, const Checkpoint& checkpoint)
    : part_(kFiles), source_(source), space_(std::in_place, Bitmap()) {
  tree_.emplace(static_cast<BlockSource&>(*this), *space_, checkpoint.seed,
                checkpoint.roots[part_]);
}

void Store::load(const Manifest& manifest) {
  tree_.reset();
  space_.emplace(file_->used_blocks(manifest), part_ == kFiles ? manifest.blanks.value : 0);
  tree_.emplace(static_cast<BlockSource&>(*this), *space_, manifest.checkpoint.seed,
                manifest.checkpoint.roots[part_]);
}

void Store::cache_content(size_t bytes, Helper helper) {
  content_.emplace(*file_, *space_, bytes, std::move(helper));
  limits_.dirty_blocks = kMostDirtyBlocks;
}

uint64_t Store::bytes_before_loss(Object object, uint64_t offset, uint64_t most) const {
  if (!tree_->has_losses()) return most;
  const uint64_t end =
      std::min(tree_->next_lost(object, offset / kBlockSize), blocks_for(offset + most));
  return std::clamp(end * kBlockSize, offset, offset + most) - offset;
}

bool Store::is_in_memory(const Pointer& pointer) {
  return pointer.address == kLink || !find_in_memory(pointer).empty() ||
         (content_ && !content_->find_metadata(pointer.address).empty());
}

void Store::read(Object object, uint64_t offset, MutableBytes into) {
  if (bytes_before_loss(object, offset, into.size()) < into.size()) throw Lost();
  split_at_blocks(
      offset, into,
      [&](uint64_t first, MutableBytes blocks) { read_blocks(object, first, blocks); },
      [&](uint64_t number, size_t within, MutableBytes part) {
        Block spare;
        copy_content(read_block({object, number}, spare).subspan(within, part.size()), part);
      });
}

void Store::read_blocks(Object object, uint64_t first, MutableBytes into) {
  limit_cache();
  Pointers missing(into.size() / kBlockSize);
  tree_->find_run(object, first, {missing.data(), missing.size()});
  for (size_t i = 0; i < missing.size(); ++i) {
    const ByteView block = find_in_memory(missing[i]);
    if (block.empty()) continue;
    copy_content(block, block_of(into, i));
    missing[i] = {};
  }
  for_each_run(missing, [&](size_t start, std::span<const Pointer> run) {
    const MutableBytes blocks = blocks_of(into, start, start + run.size());
    fetch({object, first + start}, run, blocks);
    if (!content_ || !content_->is_worth_keeping(run)) return;
    for (size_t i = 0; i < run.size(); ++i) content_->keep(run[i], block_of(blocks, i));
  });
}

// For using a part of the block. The rest is often wanted next, so it is always kept.
ByteView Store::read_block(const Place& place, MutableBytes spare) {
  limit_cache();
  Pointer pointer;
  tree_->find_run(place.object, place.block, {&pointer, 1});
  if (const ByteView block = find_in_memory(pointer); !block.empty()) return block;
  fetch(place, {&pointer, 1}, spare);
  if (content_) content_->keep(pointer, spare);
  return spare;
}

ByteView Store::find_in_memory(const Pointer& pointer) {
  if (pointer.address == 0 || pointer.address == kBlank) return kZeros;
  return content_ ? content_->find(pointer) : ByteView();
}

void Store::fetch(const Place& first, std::span<const Pointer> run, MutableBytes into) {
  source_.read_run(first, run, into);
  for (size_t i = 0; i < run.size(); ++i) {
    if (is_sound(block_of(into, i), run[i], tree_->seed())) continue;
    std::ranges::fill(into, 0);
    source_.fail(run[i].address);
  }
}

Written Store::write(Object object, uint64_t offset, ByteView bytes) {
  Written all;
  const auto add = [&](uint64_t blocks_added, uint64_t hash) {
    all = {all.blocks_added + blocks_added, chain(all.hash, hash)};
  };
  split_at_blocks(
      offset, bytes,
      [&](uint64_t first, ByteView blocks) {
        const Written written = write_blocks(object, first, blocks);
        add(written.blocks_added, written.hash);
      },
      [&](uint64_t number, size_t within, ByteView part) {
        Block block;
        const ByteView old = read_block({object, number}, block);
        if (old.data() != block.data()) copy_content(old, block);
        copy_content(part, MutableBytes(block).subspan(within, part.size()));
        // The rest of the block may differ between replicas, by a mapping's unwritten stores.
        add(write_blocks(object, number, block).blocks_added, hash_of(part));
      });
  return all;
}

Written Store::write_blocks(Object object, uint64_t first, ByteView blocks) {
  limit_cache();
  const size_t count = blocks.size() / kBlockSize;
  Pointers pointers;
  Written written;
  while (pointers.size() < count) {
    for (Slot& slot : tree_->open_run(object, first + pointers.size(), count - pointers.size())) {
      if (make_writable(slot)) ++written.blocks_added;
      Pointer& pointer = slot.pointer;
      const ByteView block = block_of(blocks, pointers.size());
      pointer.hash = hash_of(block, tree_->seed());
      written.hash = chain(written.hash, pointer.hash);
      if (content_) content_->write(pointer, block);
      pointers.push_back(pointer);
    }
  }
  if (!content_) write_runs(*file_, pointers, blocks);
  return written;
}

// Returns whether it was a hole.
bool Store::make_writable(Slot& slot) {
  INVARIANT(!slot.node);
  tree_->forget_loss(slot.pointer);
  const Address old = slot.pointer.address;
  if (old != 0 && space_->is_fresh(old)) return false;
  if (old != 0) space_->release(old);
  slot.pointer.address = space_->allocate();
  return old == 0;
}

void Store::put(std::span<const Located> blocks, ByteView bytes) {
  INVARIANT(!content_);
  for (size_t first = 0; first < blocks.size(); first += kLongestRun) {
    limit_cache();
    Pointers pointers;
    for (const Located& block :
         blocks.subspan(first, std::min(blocks.size() - first, kLongestRun))) {
      Slot& slot = tree_->open(block.place.object, block.place.block);
      make_writable(slot);
      slot.pointer.hash = block.pointer.hash;
      pointers.push_back(slot.pointer);
    }
    write_runs(*file_, pointers, bytes.subspan(first * kBlockSize));
  }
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
  if (first < end && has(object, first / kBlockSize)) {
    write(object, first, ByteView(kZeros).first(end - first));
  }
}

uint64_t Store::hash_of_zeros() {
  const uint64_t seed = tree_->seed();
  if (!zeros_ || zeros_->first != seed) zeros_.emplace(seed, hash_of(kZeros, seed));
  return zeros_->second;
}

uint64_t Store::fill(Object object, uint64_t first, uint64_t end) {
  const Pointer blank{hash_of_zeros(), kBlank};
  const uint64_t before = space_->blanks();
  while ((first = next_hole(object, first, end)) < end) {
    for (Slot& slot : tree_->open_run(object, first, end - first)) {
      ++first;
      if (!slot.is_empty()) continue;
      slot.pointer = blank;
      space_->occupy(kBlank);
    }
  }
  return space_->blanks() - before;
}

void Store::adopt(Object object, uint64_t block, const Pointer& pointer) {
  limit_cache();
  tree_->erase_blocks(object, block, block + 1);
  space_->occupy(pointer.address);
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
  for (Pointers run; from < end; from += run.size()) {
    limit_cache();
    run.resize(std::min(end - from, kLongestRun - from % kLongestRun));
    tree_->find_run(object, from, {run.data(), run.size()});
    const auto hole = std::ranges::find(run, Address{0}, &Pointer::address);
    if (hole != run.end()) return from + (hole - run.begin());
  }
  return from;
}

void Store::trim() {
  tree_->trim(limits_, sealed_);
  if (!content_) return write_sealed();
  ByteView rest = sealed_.bytes;
  for (const auto& [address, size] : sealed_.blocks) {
    Block block{};
    std::ranges::copy(rest.first(size), block.begin());
    rest = rest.subspan(size);
    content_->write_metadata(address, block);
  }
  sealed_.blocks.clear();
  sealed_.bytes.clear();
}

// The tree's own blocks, one at a time.
void Store::read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) {
  const ByteView block = content_ ? content_->find_metadata(run.front().address) : ByteView();
  if (block.empty()) return source_.read_run(first, run, into);
  copy_content(block, into);
}

void Store::fail(Address address) const {
  source_.fail(address);
  std::abort();
}

void Store::spill() {
  seal();
  write_sealed();
}

void Store::seal() {
  if (content_) content_->close();
  tree_->seal(sealed_);
  if (!content_) return;
  for (const Sealed::Block& block : sealed_.blocks) content_->forget(block.address);
}

void Store::write_sealed() {
  // First, since it may still hold freed blocks whose addresses the metadata has taken.
  if (content_) content_->write_closed();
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
  seal();
  return {.root = tree_->root(), .used = space_->cut(), .blanks = space_->blanks()};
}

void Store::write_frozen() {
  write_sealed();
  has_unwritten_ = false;
}

void Store::make_durable() {
  write_frozen();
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
  follow(manifest);
}

void Stores::follow(const Manifest& manifest) {
  committed_root_ = manifest.checkpoint.roots[kFiles];
  const auto cut = files_.space().last_committed();
  map_.emplace(folder_, manifest, std::shared_ptr<const Bitmap>(cut, &cut->used));
}

void Stores::commit(Checkpoint checkpoint, const PerPart<Frozen>& frozen, const PerPart<Kept>& kept,
                    Save save) {
  Manifest manifest{.checkpoint = std::move(checkpoint), .blanks = {frozen[kFiles].blanks}};
  for (const Part part : kParts) manifest.checkpoint.roots[part] = frozen[part].root;
  manifest.used[kAttachments] = frozen[kAttachments].used->runs();
  save_spares(folder_, files_.file(), committed_root_, manifest.checkpoint);
  map_->commit(frozen[kFiles].used, manifest, [&] { save(folder_, manifest); });
  committed_root_ = frozen[kFiles].root;
  for (const Part part : kParts) (*this)[part].committed(kept[part]);
}

void Stores::commit_now(Checkpoint checkpoint, Save save) {
  PerPart<Frozen> frozen;
  for (const Part part : kParts) {
    frozen[part] = (*this)[part].freeze();
    (*this)[part].make_durable();
  }
  commit(std::move(checkpoint), frozen, {}, save);
}

}  // namespace understudy::volume
