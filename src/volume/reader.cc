#include "volume/reader.h"

#include <algorithm>

#include "base/disk_turns.h"
#include "base/hash.h"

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

void read_in_turns(DiskFile& file, uint64_t offset, uint64_t length) {
  for (const uint64_t end = offset + length; offset < end;) {
    const DiskTurn turn(Urgency::kHurried, kBlockSize, end - offset);
    file.start_reading(offset, turn.bytes());
    offset += turn.bytes();
  }
}

}  // namespace

CheckpointReader::CheckpointReader(const Folder& folder, Access access)
    : folder_(folder),
      manifest_(require_manifest(folder)),
      identity_(manifest_.checkpoint.identity()) {
  for (const Part part : kParts) files_[part] = std::make_unique<BlockFile>(folder, part, access);
}

Located CheckpointReader::root(Part part) const {
  return {part, {.height = kRootHeight}, manifest_.checkpoint.roots[part]};
}

bool CheckpointReader::is_replaced() const {
  return require_manifest(folder_).checkpoint.identity() != identity_;
}

MutableBytes CheckpointReader::read(std::span<const Located> blocks) {
  buffer_.resize(blocks.size() * kBlockSize);
  std::vector<std::pair<const Located*, MutableBytes>> missing;
  for_each_run(blocks, [&](size_t first, size_t end) {
    DiskFile& file = files_[blocks[first].part]->disk_file();
    const uint64_t offset = blocks[first].pointer.address * kBlockSize;
    const MutableBytes into = blocks_of(MutableBytes(buffer_), first, end);
    const Cached cached = file.read_cached(into, offset);
    if (cached == Cached::kNo) read_in_turns(file, offset, into.size());
    if (cached != Cached::kYes) missing.emplace_back(&blocks[first], into);
  });
  for (const auto& [first, into] : missing) files_[first->part]->read(first->pointer.address, into);
  for (size_t i = 0; !edited_.empty() && i < blocks.size(); ++i) {
    const auto found = edited_.find({blocks[i].pointer.address, blocks[i].pointer.hash});
    if (found != edited_.end()) copy_content(found->second, block_of(MutableBytes(buffer_), i));
  }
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
  const bool is_cold = file.read_cached(buffer_, start * kBlockSize) == Cached::kNo;
  const uint64_t length = (reached - start) * kBlockSize;
  is_cold ? read_in_turns(file, start * kBlockSize, length)
          : file.start_reading(start * kBlockSize, length);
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
  std::vector<Located> found;
  walk(root(kFiles), [&](const Located& block) {
    if (!is_stored_nowhere(block.pointer.address) && hashes.contains(block.pointer.hash))
      found.push_back(block);
    return block.place.height > 0;
  });
  for (const Located& block : found) visit(block.pointer, read({&block, 1}));
}

std::vector<Located> CheckpointReader::walk(const Located& top,
                                            const std::function<bool(const Located&)>& wants) {
  std::vector<Located> waiting;
  const auto meet = [&](const Located& block) {
    if (block.pointer.address != 0 && wants(block) && !is_stored_nowhere(block.pointer.address))
      waiting.push_back(block);
  };
  std::vector<Located> unsound;
  for (meet(top); !waiting.empty();) {
    const std::vector<Located> batch(
        waiting.end() - std::min<ptrdiff_t>(std::ssize(waiting), kFanout), waiting.end());
    waiting.resize(waiting.size() - batch.size());
    const ByteView bytes = read(batch);
    for (size_t i = 0; i < batch.size(); ++i) {
      const auto& [part, place, pointer] = batch[i];
      if (!is_sound(block_of(bytes, i), pointer, seed())) {
        unsound.push_back(batch[i]);
      } else if (place.height > 0) {
        const auto children = decode_index(block_of(bytes, i), pointer, seed()).value();
        for (size_t n = 0; n < children.size(); ++n)
          meet({part, child_of(place, n, children[n].height), children[n]});
      }
    }
  }
  return unsound;
}

void CheckpointReader::leave_out(std::span<const Object> objects) {
  manifest_.checkpoint.roots[kFiles] = without(root(kFiles), objects);
}

// What lies below an index block that is damaged is out of every reader's reach already.
Pointer CheckpointReader::without(const Located& index, std::span<const Object> objects) {
  if (objects.empty() || index.pointer.address == 0) return index.pointer;
  if (index.place.height <= kTallestObject) {
    walk(index, [this](const Located& block) {
      manifest_.blanks.value -= block.pointer.address == kBlank ? 1 : 0;
      blocks_left_out_ += is_stored_nowhere(block.pointer.address) ? 0 : 1;
      return block.place.height > 0;
    });
    return {};
  }
  auto children = decode_index(read({&index, 1}), index.pointer, seed());
  if (!children) return index.pointer;
  for (size_t i = 0; i < children->size(); ++i) {
    Pointer& child = (*children)[i];
    const Place place = child_of(index.place, i, child.height);
    child = without({kFiles, place, child},
                    {std::ranges::lower_bound(objects, place.object),
                     std::ranges::lower_bound(objects, place.object + child_span(index.place))});
  }
  while (!children->empty() && children->back().address == 0) children->pop_back();
  if (children->empty()) {
    ++blocks_left_out_;
    return {};
  }
  Bytes block;
  Pointer edited = index.pointer;
  edited.hash = encode_index(*children, seed(), block);
  block.resize(kBlockSize);
  edited_[{edited.address, edited.hash}] = std::move(block);
  return edited;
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
