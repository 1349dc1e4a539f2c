#include "volume/tree.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace understudy::volume {
namespace {

// Charged for every cached node, which also bounds how many there are.
constexpr size_t kNodeOverhead = 512;
constexpr size_t kStepsPerTrim = 1024;

size_t weight_of(const Node& node) {
  return kNodeOverhead + node.children.capacity() * sizeof(Slot) + node.content.size();
}

size_t child_index(uint64_t key, int levels) {
  return key >> (kFanoutBits * (levels - 1)) & (kFanout - 1);
}

}  // namespace

Tree::Tree(BlockSource& source, Space& space, uint64_t seed, const Pointer& root)
    : source_(source), space_(space), seed_(seed), root_{.pointer = root} {}

Slot* Tree::find(const Place& place) {
  if (place.height > kTallestObject) {
    return descend(&root_, kTableLevels, place.height - kTallestObject, place);
  }
  Slot* root = find_root(place.object);
  if (root == nullptr) return nullptr;
  const uint8_t height = root->pointer.height;
  if (height < place.height || place.block >= span_of(height)) return nullptr;
  return descend(root, height, place.height, place);
}

Slot* Tree::find_root(Object object) {
  return descend(&root_, kTableLevels, 0, {object});
}

void Tree::find_run(Object object, uint64_t first, std::span<Pointer> into) {
  Slot* const root = find_root(object);
  const uint8_t height = root != nullptr ? root->pointer.height : 0;
  std::span<const Slot> siblings;
  for (uint64_t block = first; Pointer & pointer : into) {
    const size_t index = block % kFanout;
    if (block == first || index == 0) {
      siblings = {};
      if (root != nullptr && block < span_of(height)) {
        Slot* const parent = height > 0 ? descend(root, height, 1, {object, block}) : nullptr;
        if (parent != nullptr) siblings = load(*parent, {object, block}).children;
        if (height == 0) siblings = {root, 1};
      }
    }
    pointer = index < siblings.size() ? siblings[index].pointer : Pointer();
    ++block;
  }
}

Slot* Tree::descend(Slot* slot, int levels, int wanted_levels, const Place& target) {
  const uint64_t key = slot == &root_ ? target.object : target.block;
  for (; !slot->is_empty(); --levels) {
    if (levels == wanted_levels) return slot;
    Node& node = slot->node ? *slot->node : load(*slot, target);
    node.was_used = true;
    std::vector<Slot>& children = node.children;
    const size_t index = child_index(key, levels);
    if (index >= children.size()) break;
    slot = &children[index];
  }
  return nullptr;
}

Slot& Tree::open(Object object, uint64_t block) {
  INVARIANT(object < span_of(kTableLevels) && block < kObjectBlocks);
  Slot& root = open_path(root_, kTableLevels, kTallestObject, {object});
  grow(root, block);
  return open_path(root, root.pointer.height, 0, {object, block});
}

std::span<Slot> Tree::open_run(Object object, uint64_t first, size_t count) {
  const size_t siblings = std::min(count, kFanout - first % kFanout);
  return {&open(object, first + siblings - 1) - (siblings - 1), siblings};
}

void Tree::put_lost(const Place& place, const Pointer& pointer) {
  const int in_table = std::max(place.height - kTallestObject, 0);
  Slot* slot = &open_path(root_, kTableLevels, kTallestObject, {place.object}, in_table);
  if (in_table == 0) {
    grow(*slot, place.block + span_of(place.height) - 1);
    slot = &open_path(*slot, slot->pointer.height, 0, place, place.height);
  }
  INVARIANT(slot->is_empty());
  slot->pointer = pointer;
  lost_[pointer.address] = {place, pointer.hash};
}

Slot& Tree::open_path(Slot& top, int levels, uint8_t leaf_height, const Place& target,
                      int wanted_levels) {
  const uint64_t key = &top == &root_ ? target.object : target.block;
  Slot* slot = &top;
  for (; levels > wanted_levels; --levels) {
    if (slot->is_stored()) load(*slot, target);
    Node& node = slot->is_dirty() ? *slot->node : edit(*slot, leaf_height + levels);
    node.was_used = true;
    const size_t index = child_index(key, levels);
    if (index >= node.children.size()) {
      cached_bytes_ -= weight_of(node);
      node.children.resize(index + 1);
      cached_bytes_ += weight_of(node);
    }
    slot = &node.children[index];
  }
  return *slot;
}

void Tree::grow(Slot& root, uint64_t block) {
  while (block >= span_of(root.pointer.height)) {
    if (root.is_empty()) {
      ++root.pointer.height;
      continue;
    }
    Slot child = std::exchange(root, {});
    Node& node = edit(root, child.pointer.height + 1);
    node.children.push_back(std::move(child));
    cached_bytes_ += sizeof(Slot);
  }
}

void Tree::shrink(Slot& root) {
  while (root.pointer.height > 0 && !is_lost(root.pointer) && load(root).children.size() == 1) {
    Slot child = std::move(root.node->children.front());
    discard(root);
    root = std::move(child);
  }
}

Node& Tree::load(Slot& slot, const Place& within) {
  if (!slot.node) {
    if (is_lost(slot.pointer)) throw Lost();
    if (!try_load(slot, within)) source_.fail(slot.pointer.address);
  }
  slot.node->was_used = true;
  return *slot.node;
}

bool Tree::try_load(Slot& slot, const Place& within) {
  auto node = std::make_unique<Node>();
  Bytes block(kBlockSize);
  source_.read_run(above(within, slot.pointer.height), {&slot.pointer, 1}, block);
  if (slot.pointer.height == 0) {
    if (!is_sound(block, slot.pointer, seed_)) return false;
    node->content = std::move(block);
  } else {
    const auto children = decode_index(block, slot.pointer, seed_);
    if (!children) return false;
    node->children.reserve(children->size());
    for (const Pointer& child : *children) node->children.push_back({.pointer = child});
  }
  cached_bytes_ += weight_of(*node);
  slot.node = std::move(node);
  return true;
}

Node& Tree::edit(Slot& slot, uint8_t height) {
  if (slot.is_stored()) {
    load(slot);
    space_.release(slot.pointer.address);
    ++dirty_blocks_;
  } else if (!slot.node) {
    slot.node = std::make_unique<Node>();
    if (height == 0) slot.node->content.resize(kBlockSize);
    cached_bytes_ += weight_of(*slot.node);
    ++dirty_blocks_;
  }
  slot.pointer = {.height = height};
  slot.node->was_used = true;
  return *slot.node;
}

std::optional<uint64_t> Tree::next_block(Object object, uint64_t from, uint64_t end) {
  Slot* root = find_root(object);
  if (root == nullptr) return std::nullopt;
  return next_leaf(*root, root->pointer.height, {object, 0, root->pointer.height}, {from, end});
}

std::optional<uint64_t> Tree::last_block(Object object) {
  Slot* slot = find_root(object);
  if (slot == nullptr) return std::nullopt;
  Place place{object, 0, slot->pointer.height};
  while (place.height > 0) {
    std::vector<Slot>& children = load(*slot, place).children;
    slot = &children.back();
    place = child_of(place, children.size() - 1, slot->pointer.height);
  }
  return place.block;
}

std::optional<uint64_t> Tree::next_leaf(Slot& slot, int levels, const Place& place, Range range) {
  const auto [from, end] = range;
  if (slot.is_empty() || from >= std::min(end, span_of(levels))) return std::nullopt;
  if (levels == 0) return 0;
  std::vector<Slot>& children = load(slot, place).children;
  const uint64_t span = span_of(levels - 1);
  for (size_t i = from / span; i < children.size() && i * span < end; ++i) {
    const uint64_t base = i * span;
    const Place child = child_of(place, i, children[i].pointer.height);
    if (auto leaf =
            next_leaf(children[i], levels - 1, child, {std::max(from, base) - base, end - base})) {
      return base + *leaf;
    }
  }
  return std::nullopt;
}

uint64_t Tree::index_above(Object object, uint64_t first, uint64_t end) {
  Slot* root = find_root(object);
  return root != nullptr ? index_above(*root, {object, 0, root->pointer.height}, {first, end}) : 0;
}

uint64_t Tree::index_above(Slot& slot, const Place& place, Range range) {
  if (slot.is_empty() || place.height <= 1) return slot.is_empty() ? 0 : place.height;
  std::vector<Slot>& children = load(slot, place).children;
  const uint64_t span = child_span(place);
  const auto below = [&](size_t i) {
    return index_above(children[i], child_of(place, i, place.height - 1), range);
  };
  size_t i = (std::max(range.first, place.block) - place.block) / span;
  uint64_t count = 1 + (place.block == 0 && i > 0 ? below(0) : 0);
  for (; i < children.size() && place.block + i * span < range.end; ++i) count += below(i);
  return count;
}

uint64_t Tree::index_to_add(Object object, uint64_t block) {
  const Slot* root = find_root(object);
  const uint8_t top = root != nullptr ? root->pointer.height : 0;
  uint64_t count = 0;
  for (uint8_t height = 1; height <= top || block >= span_of(height - 1); ++height) {
    if (find(above({object, block}, height)) == nullptr) ++count;
    if (root != nullptr && height > top && block >= span_of(height)) ++count;
  }
  return count;
}

uint64_t Tree::erase_blocks(Object object, uint64_t first, uint64_t end) {
  if (!next_block(object, first, end)) return 0;
  uint64_t erased = 0;
  erase_leaves(root_, kTableLevels, {object, object + 1}, [&](Slot& root) {
    erased = erase_in_object(root, {first, end});
  });
  return erased;
}

void Tree::erase_objects(Object first, Object end) {
  if (!next_leaf(root_, kTableLevels, {.height = kRootHeight}, {first, end})) return;
  erase_leaves(root_, kTableLevels, {first, end}, [this](Slot& root) {
    erase_in_object(root, {0, kObjectBlocks});
  });
}

void Tree::move_object(Object from, Object to) {
  if (find_root(from) == nullptr) return;
  Slot moved;
  erase_leaves(root_, kTableLevels, {from, from + 1}, [&](Slot& root) { std::swap(root, moved); });
  Slot& root = open_path(root_, kTableLevels, kTallestObject, {to});
  INVARIANT(root.is_empty());
  root = std::move(moved);
  for (auto& [address, name] : lost_) {
    if (name.place.object == from && name.place.height == 0) name.place.object = to;
  }
  for (const BlockName& name : lost_elsewhere_) {
    if (name.place.object == to) mark_lost(name);
  }
}

void Tree::move_block(const Place& from, const Place& to) {
  Slot moved;
  erase_leaves(root_, kTableLevels, {from.object, from.object + 1}, [&](Slot& root) {
    erase_leaves(root, root.pointer.height, {from.block, from.block + 1},
                 [&](Slot& leaf) { std::swap(leaf, moved); });
    shrink(root);
  });
  if (is_lost(moved.pointer)) lost_.at(moved.pointer.address).place = to;
  Slot& hole = open(to.object, to.block);
  INVARIANT(hole.is_empty() && !moved.is_empty());
  hole = std::move(moved);
  for (const BlockName& name : lost_elsewhere_) {
    if (name.place == to) mark_lost(name);
  }
}

uint64_t Tree::erase_in_object(Slot& root, Range range) {
  uint64_t erased = 0;
  erase_leaves(root, root.pointer.height, range, [&](Slot& leaf) {
    discard(leaf);
    ++erased;
  });
  shrink(root);
  return erased;
}

void Tree::erase_leaves(Slot& slot, int levels, Range range, const LeafAction& erase) {
  if (slot.is_empty()) return;
  if (levels == 0) return erase(slot);
  std::vector<Slot>& children = edit(slot, slot.pointer.height).children;
  const uint64_t span = span_of(levels - 1);
  for (size_t i = range.first / span; i < children.size() && i * span < range.end; ++i) {
    const uint64_t base = i * span;
    erase_leaves(children[i], levels - 1, {std::max(range.first, base) - base, range.end - base},
                 erase);
  }
  tidy(slot);
}

void Tree::tidy(Slot& slot) {
  std::vector<Slot>& children = slot.node->children;
  while (!children.empty() && children.back().is_empty()) children.pop_back();
  if (children.empty()) discard(slot);
}

// Frees the slot's own block, not its children.
void Tree::discard(Slot& slot) {
  if (slot.is_stored()) {
    forget_loss(slot.pointer);
    space_.release(slot.pointer.address);
  } else {
    --dirty_blocks_;
  }
  if (slot.node) cached_bytes_ -= weight_of(*slot.node);
  slot = {};
}

void Tree::clear(uint64_t seed) {
  seed_ = seed;
  root_ = {};
  lost_.clear();
  dirty_blocks_ = 0;
  cached_bytes_ = 0;
  space_.release_all();
}

void Tree::seal(Sealed& into) {
  if (root_.is_dirty()) seal(root_, into);
  INVARIANT(dirty_blocks_ == 0);
}

void Tree::seal(Slot& slot, Sealed& into) {
  boost::container::static_vector<Pointer, kFanout> pointers;
  for (Slot& child : slot.node->children) {
    if (child.is_dirty()) seal(child, into);
    pointers.push_back(child.pointer);
  }
  const size_t start = into.bytes.size();
  if (slot.pointer.height == 0) {
    append(into.bytes, slot.node->content);
    slot.pointer.hash = hash_of(slot.node->content, seed_);
  } else {
    slot.pointer.hash = encode_index({pointers.data(), pointers.size()}, seed_, into.bytes);
  }
  slot.pointer.address = space_.allocate();
  --dirty_blocks_;
  into.blocks.push_back({slot.pointer.address, static_cast<uint32_t>(into.bytes.size() - start)});
}

void Tree::trim(const Limits& limits, Sealed& into) {
  Trimming trimming{limits, into, kStepsPerTrim};
  while (root_.node && trim(root_, 0, trimming)) {
  }
}

// A clock's hand, which passes children before their parent. Returns whether it has passed the
// slot.
bool Tree::trim(Slot& slot, size_t depth, Trimming& trimming) {
  const auto is_too_large = [&] { return cached_bytes_ > trimming.limits.cached_bytes; };
  std::vector<Slot>& children = slot.node->children;
  for (size_t& branch = hand_[depth]; branch < children.size(); ++branch) {
    if (!exceeds(trimming.limits)) return false;
    Slot& child = children[branch];
    if (!child.node || (child.is_stored() && !is_too_large())) continue;
    if (!trim(child, depth + 1, trimming)) return false;
  }
  if (!exceeds(trimming.limits) || trimming.steps_left-- == 0) return false;
  hand_[depth] = 0;
  if (std::exchange(slot.node->was_used, false)) return true;
  if (slot.is_dirty() && std::ranges::none_of(children, &Slot::is_dirty))
    seal(slot, trimming.sealed);
  const auto is_cached = [](const Slot& child) { return child.node != nullptr; };
  if (slot.is_stored() && is_too_large() && std::ranges::none_of(children, is_cached)) {
    cached_bytes_ -= weight_of(*slot.node);
    slot.node.reset();
  }
  return true;
}

void Tree::evict() {
  cached_bytes_ = 0;
  evict(root_);
}

void Tree::evict(Slot& slot) {
  if (slot.is_stored()) slot.node.reset();
  if (!slot.node) return;
  cached_bytes_ += weight_of(*slot.node);
  for (Slot& child : slot.node->children) evict(child);
}

void Tree::unload(Slot& slot) {
  if (!slot.node) return;
  for (Slot& child : slot.node->children) unload(child);
  cached_bytes_ -= weight_of(*slot.node);
  slot.node.reset();
}

void Tree::set_lost(std::vector<BlockName> blocks) {
  lost_.clear();
  std::ranges::sort(blocks, std::greater(),
                    [](const BlockName& name) { return name.place.height; });
  std::erase_if(blocks, [this](const BlockName& name) { return mark_lost(name); });
  lost_elsewhere_ = std::move(blocks);
}

// Returns false if the tree does not have it.
bool Tree::mark_lost(const BlockName& name) try {
  Slot* slot = find(name.place);
  if (slot == nullptr || !slot->is_stored() || slot->pointer.hash != name.hash) return false;
  if (is_stored_nowhere(slot->pointer.address)) return true;
  unload(*slot);
  lost_[slot->pointer.address] = name;
  return true;
} catch (const Lost&) {
  return true;  // It lies below another.
}

std::vector<BlockName> Tree::lost() const {
  std::vector<BlockName> names;
  names.reserve(lost_.size());
  for (const auto& [address, name] : lost_) names.push_back(name);
  std::ranges::sort(names);
  return names;
}

uint64_t Tree::next_lost(Object object, uint64_t from, uint8_t height) const {
  uint64_t next = kObjectBlocks;
  for (const auto& [address, name] : lost_) {
    const Place& place = name.place;
    if (place.height < height) continue;
    if (above({object, from}, place.height) == place) return from;
    if (place.object == object && place.block > from) next = std::min(next, place.block);
  }
  return next;
}

std::optional<BlockName> Tree::name_of(Address address) const {
  return name_of(address, root_, {.height = kRootHeight});
}

std::optional<BlockName> Tree::name_of(Address address, const Slot& slot, const Place& place) {
  if (slot.pointer.address == address) return BlockName{place, slot.pointer.hash};
  for (size_t i = 0; slot.node && i < slot.node->children.size(); ++i) {
    const Slot& child = slot.node->children[i];
    if (auto name = name_of(address, child, child_of(place, i, child.pointer.height))) return name;
  }
  return std::nullopt;
}

std::optional<Address> Tree::prune() {
  INVARIANT(dirty_blocks_ == 0);
  evict();
  lost_.clear();
  space_.release_all();
  std::optional<Address> first_unsound;
  prune(root_, first_unsound);
  evict();
  return first_unsound;
}

// Takes each sound block anew, since those below a lost index block cannot be listed. Returns
// whether the slot changed.
bool Tree::prune(Slot& slot, std::optional<Address>& first_unsound) {
  if (slot.is_empty()) return false;
  if (is_stored_nowhere(slot.pointer.address)) {
    space_.occupy(slot.pointer.address);
    return false;
  }
  if (!try_load(slot)) {
    if (!first_unsound) first_unsound = slot.pointer.address;
    slot = {};
    return true;
  }
  space_.occupy(slot.pointer.address);
  bool changed = false;
  for (Slot& child : slot.node->children) {
    if (!prune(child, first_unsound)) continue;
    changed = true;
    if (slot.pointer.height == kTallestObject + 1) shrink(child);
  }
  if (!changed) {
    slot.node.reset();
    return false;
  }
  edit(slot, slot.pointer.height);
  tidy(slot);
  return true;
}

}  // namespace understudy::volume
