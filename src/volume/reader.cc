#include "volume/reader.h"

#include <algorithm>

#include "base/hash.h"
#include "volume/right_of_way.h"

namespace understudy::volume {
namespace {

// In blocks. The log's writes may wait behind what is read ahead.
constexpr uint64_t kReadAhead = 1024;
constexpr size_t kFewestToReadAhead = 32;
// Skipping so many costs a disk about as much as another read.
constexpr uint64_t kWidestMeanGap = 8;

// Calls `visit(first, end)` for each run of consecutive addresses.
void for_each_run(std::span<const Located> blocks, const auto& visit) {
  for (size_t first = 0, end = 0; first < blocks.size(); first = end) {
    const auto& [part, place, pointer] = blocks[first];
    for (end = first + 1; end < blocks.size() && blocks[end].part == part; ++end) {
      if (blocks[end].pointer.address != pointer.address + (end - first)) break;
    }
    visit(first, end);
  }
}

}  // namespace

CheckpointReader::CheckpointReader(const Folder& folder, Access access)
    : folder_(folder), manifest_(require_manifest(folder)) {
  for (const Part part : kParts) files_[part] = std::make_unique<BlockFile>(folder, part, access);
}

Located CheckpointReader::root(Part part) const {
  return {part, {.height = kRootHeight}, manifest_.checkpoint.roots[part]};
}

bool CheckpointReader::is_replaced() const {
  return require_manifest(folder_).checkpoint.identity() != manifest_.checkpoint.identity();
}

MutableBytes CheckpointReader::read(std::span<const Located> blocks) {
  buffer_.resize(blocks.size() * kBlockSize);
  std::vector<std::pair<const Located*, MutableBytes>> missing;
  for_each_run(blocks, [&](size_t first, size_t end) {
    DiskFile& file = files_[blocks[first].part]->disk_file();
    const uint64_t offset = blocks[first].pointer.address * kBlockSize;
    const MutableBytes into = blocks_of(MutableBytes(buffer_), first, end);
    const Cached cached = file.read_cached(into, offset);
    if (cached == Cached::kNo && missing.empty()) let_the_log_pass(kLateInAHurry);
    if (cached == Cached::kNo) file.start_reading(offset, into.size());
    if (cached != Cached::kYes) missing.emplace_back(&blocks[first], into);
  });
  for (const auto& [first, into] : missing) files_[first->part]->read(first->pointer.address, into);
  return buffer_;
}

void CheckpointReader::read_ahead_of(std::span<const Located> blocks) {
  const auto position = [](const Located& block) {
    return std::pair(block.part, block.pointer.address);
  };
  if (blocks.size() < kFewestToReadAhead || !std::ranges::is_sorted(blocks, {}, position)) return;
  const auto [part, first] = position(blocks.front());
  const auto [last_part, last] = position(blocks.back());
  if (part != last_part || last - first > kWidestMeanGap * blocks.size()) return;
  uint64_t& reached = read_ahead_to_[part];
  if (reached < first || reached > last + 2 * kReadAhead) reached = first;
  if (reached > last + kReadAhead * 3 / 4) return;
  const uint64_t start = std::exchange(reached, last + kReadAhead);
  DiskFile& file = files_[part]->disk_file();
  buffer_.resize(kBlockSize);
  if (file.read_cached(buffer_, start * kBlockSize) == Cached::kNo) let_the_log_pass(kLateInAHurry);
  file.start_reading(start * kBlockSize, (reached - start) * kBlockSize);
}

CheckpointReader::Finding CheckpointReader::locate(Located root, const Located& wanted,
                                                   Trail& trail) {
  Located& here = root;
  while (here.pointer.address != 0 && here.place.height > wanted.place.height) {
    auto& [passed, children] = trail.steps.at(here.place.height);
    if (passed.address != here.pointer.address || passed.hash != here.pointer.hash) {
      auto decoded = decode_index(read({&here, 1}), here.pointer, seed());
      if (!decoded) return {Holding::kOutOfReach, here.pointer.address};
      passed = here.pointer;
      children = std::move(*decoded);
    }
    const size_t index = branch_towards(here.place, wanted.place);
    if (index >= children.size()) return {};
    here.pointer = children[index];
    here.place = child_of(here.place, index, here.pointer.height);
  }
  if (here.pointer.address == 0 || !here.names(wanted)) return {};
  return {Holding::kSound, here.pointer.address};
}

CheckpointReader::Finding CheckpointReader::find(const Located& wanted) {
  Trail trail;
  Finding finding = locate(root(wanted.part), wanted, trail);
  if (finding.holding != Holding::kSound) return finding;
  const Located here{
      wanted.part, wanted.place, {wanted.pointer.hash, finding.address, wanted.place.height}};
  const ByteView block = read({&here, 1});
  if (!is_sound(block, here.pointer, seed())) return {Holding::kDamaged, finding.address};
  return {Holding::kSound, finding.address, copy_of(block)};
}

void CheckpointReader::visit_by_hash(const std::set<uint64_t>& hashes, const Visit& visit) {
  if (hashes.empty()) return;
  for (std::vector<Located> waiting{root(kFiles)}; !waiting.empty();) {
    const std::vector<Located> batch(
        waiting.end() - std::min<ptrdiff_t>(std::ssize(waiting), kFanout), waiting.end());
    waiting.resize(waiting.size() - batch.size());
    const ByteView bytes = read(batch);
    for (size_t i = 0; i < batch.size(); ++i) {
      const Pointer& pointer = batch[i].pointer;
      if (hashes.contains(pointer.hash)) visit(pointer, block_of(bytes, i));
      if (pointer.height == 0) continue;
      for (const Pointer& child :
           decode_index(block_of(bytes, i), pointer, seed()).value_or(std::vector<Pointer>())) {
        const bool is_stored = child.address != 0 && !is_stored_nowhere(child.address);
        if (is_stored && (child.height > 0 || hashes.contains(child.hash)))
          waiting.push_back({.pointer = child});
      }
    }
  }
}

std::vector<Bytes> CheckpointReader::search(std::span<const Located> wanted) {
  std::vector<Bytes> found(wanted.size());
  const auto consider = [&](ByteView block) {
    const uint64_t content_hash = hash_of(block, seed());
    for (size_t i = 0; i < wanted.size(); ++i) {
      const Pointer& pointer = wanted[i].pointer;
      if (pointer.height == 0 ? pointer.hash == content_hash : is_sound(block, pointer, seed())) {
        found[i] = copy_of(block);
      }
    }
  };
  buffer_.resize(Bitmap::kWordBlocks * kBlockSize);
  for (const Part part : kParts) {
    const Bitmap used(load_maybe_used(folder_, manifest_, part));
    for (size_t word = 0; word < used.words(); ++word) {
      if (std::ranges::none_of(found, &Bytes::empty)) return found;
      if (used.word(word) == 0) continue;
      files_[part]->read(word * Bitmap::kWordBlocks, buffer_);
      for (size_t i = 0; i < Bitmap::kWordBlocks; ++i) consider(block_of(ByteView(buffer_), i));
    }
  }
  return found;
}

}  // namespace understudy::volume
