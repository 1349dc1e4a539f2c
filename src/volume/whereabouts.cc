#include "volume/whereabouts.h"

#include "volume/pool.h"

namespace understudy::volume {
namespace {

using Window = std::array<Pointer, kFanout>;

bool is_hole(const Pointer& pointer) {
  return pointer.address == 0 || is_link_to_hole(pointer);
}

// For each block from that one on, the pointer of the first layer that has one.
Window window_at(Tree& tree, std::span<const Whereabouts::Layer> layers, uint64_t from) {
  Window found;
  Window beneath;
  size_t missing = kFanout;
  for (const auto& [object, end] : layers) {
    if (missing == 0) break;
    if (!tree.next_block(object, from, std::min(from + kFanout, end))) continue;
    tree.find_run(object, from, beneath);
    for (size_t i = 0; i < kFanout && from + i < end; ++i) {
      if (found[i].address != 0 || beneath[i].address == 0) continue;
      found[i] = beneath[i];
      --missing;
    }
  }
  return found;
}

}  // namespace

void Whereabouts::add_beneath(const Layer& layer) {
  if (store_.tree().find_root(layer.object) != nullptr) layers_.push_back(layer);
}

Object Whereabouts::holder_of(uint64_t block) const {
  for (const auto& [object, end] : layers_) {
    if (block < end && store_.has(object, block)) return object;
  }
  return 0;
}

std::optional<Place> Whereabouts::locate(uint64_t block) const {
  const Place place{holder_of(block), block};
  if (place.object == 0) return std::nullopt;
  const Pointer& pointer = store_.tree().find(place)->pointer;
  if (is_link_to_hole(pointer)) return std::nullopt;
  return pointer.address == kLink ? Place{Pool::kBlocks, pointer.hash} : place;
}

// A hole that was filled later has a link for each of its blocks. They are passed many at a time.
std::optional<uint64_t> Whereabouts::next_stored(uint64_t from, uint64_t end,
                                                 uint64_t far_enough) const {
  for (; from < end; from += kFanout) {
    uint64_t next = end;
    for (const Layer& layer : layers_) {
      next = store_.tree().next_block(layer.object, from, std::min(next, layer.end)).value_or(next);
    }
    if (next == end) break;
    if (next >= far_enough || locate(next)) return next;
    from = next;
    const Window found = window_at(store_.tree(), all(), from);
    for (size_t i = 0; i < kFanout && from + i < end; ++i) {
      if (!is_hole(found[i])) return from + i;
    }
  }
  return std::nullopt;
}

uint64_t Whereabouts::next_hole(uint64_t from, uint64_t end) const {
  for (; from < end; from += kFanout) {
    const Window found = window_at(store_.tree(), all(), from);
    for (size_t i = 0; i < kFanout; ++i) {
      if (is_hole(found[i])) return std::min(from + i, end);
    }
  }
  return end;
}

std::vector<Whereabouts::Run> Whereabouts::runs(uint64_t first, uint64_t end) const {
  std::vector<Run> runs;
  for (uint64_t block = first; block < end; ++block) {
    const std::optional<Place> stored = locate(block);
    if (!stored) {
      block = next_stored(block, end).value_or(end) - 1;
      continue;
    }
    Run* last = runs.empty() ? nullptr : &runs.back();
    if (last != nullptr && last->first + last->count == block &&
        *stored == Place{last->stored.object, last->stored.block + last->count}) {
      ++last->count;
    } else {
      runs.push_back({block, 1, *stored});
    }
  }
  return runs;
}

void Whereabouts::read(uint64_t offset, MutableBytes into) const {
  const uint64_t end = offset + into.size();
  const std::vector<Run> all = runs(offset / kBlockSize, blocks_for(end));
  std::ranges::fill(into, 0);
  for (const auto& [first, count, stored] : all) {
    const uint64_t from = std::max(offset, first * kBlockSize);
    const uint64_t to = std::min(end, (first + count) * kBlockSize);
    store_.read(stored.object, from + (stored.block - first) * kBlockSize,
                into.subspan(from - offset, to - from));
  }
}

}  // namespace understudy::volume
