// A copy-on-write radix tree from (object, block number) to stored blocks, loaded as it is used.
//
// Its shape follows from its contents alone: no index block is empty, and no object is taller than
// it must be. So equal trees have equal root hashes and use equally many blocks, whatever their
// histories.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "volume/block.h"
#include "volume/space.h"

namespace understudy::volume {

struct Node;

// A block is needed that Tree::set_lost() has named. Unlike with Damaged, the store stays usable.
class Lost : public Error {
 public:
  Lost() : Error("a block of the server's files is damaged on every replica") {}
};

// Empty, stored (with an address, and perhaps a cached node) or dirty (only in memory). A dirty
// slot's ancestors are dirty.
struct Slot {
  Pointer pointer;
  std::unique_ptr<Node> node;

  bool is_stored() const { return pointer.address != 0; }
  bool is_dirty() const { return !is_stored() && node; }
  bool is_empty() const { return !is_stored() && !node; }
};

struct Node {
  std::vector<Slot> children;  // Of an index block. The last is never empty.
  Bytes content;               // Of a block at height zero.
  bool was_used = true;        // Since trim() last passed it.
};

// Blocks that have their addresses but are not yet written.
struct Sealed {
  struct Block {
    Address address = 0;
    uint32_t size = 0;  // Zeros pad it.
  };

  std::vector<Block> blocks;
  Bytes bytes;  // Of each in turn.
};

class Tree {
 public:
  struct Limits {
    size_t cached_bytes = 0;
    uint64_t dirty_blocks = UINT64_MAX;
  };

  Tree(BlockSource& source, Space& space, uint64_t seed, const Pointer& root);

  uint64_t seed() const { return seed_; }
  uint64_t blocks() const { return space_.live_blocks() + dirty_blocks_; }
  const Pointer& root() const { return root_.pointer; }  // Once sealed.
  const Slot& top() const { return root_; }

  // Null if nothing is there. A slot is valid until the next call that changes the tree.
  Slot* find(const Place& place);
  // An object's top block, whatever its height.
  Slot* find_root(Object object);
  // The pointers of consecutive content blocks, which are blank for holes.
  void find_run(Object object, uint64_t first, std::span<Pointer> into);
  // Dirties the way to a content block. The caller must not leave the slot empty.
  Slot& open(Object object, uint64_t block);
  // Likewise for at least one, and at most `count`, consecutive blocks.
  std::span<Slot> open_run(Object object, uint64_t first, size_t count);
  // Points an empty place, of any height, to a block whose content nobody has. It then gives Lost.
  void put_lost(const Place& place, const Pointer& pointer);
  // Reads and checks a block, unless it is cached. `within` is any place that it covers.
  Node& load(Slot& slot, const Place& within = {});
  // Makes a slot dirty; an empty one becomes a blank block.
  Node& edit(Slot& slot, uint8_t height);

  // The first content block in [from, end).
  std::optional<uint64_t> next_block(Object object, uint64_t from, uint64_t end = UINT64_MAX);
  std::optional<uint64_t> last_block(Object object);
  // How many index blocks lie above the blocks [first, end), or above block zero, where the object
  // grows and shrinks. Changing that range adds or removes no others. It reads none of the lowest.
  uint64_t index_above(Object object, uint64_t first, uint64_t end);
  // How many that block would add.
  uint64_t index_to_add(Object object, uint64_t block);
  // Returns how many content blocks there were.
  uint64_t erase_blocks(Object object, uint64_t first, uint64_t end);
  void erase_objects(Object first, Object end);
  // Gives all of one object's blocks to another, which has none. It reads none of them.
  void move_object(Object from, Object to);
  // Likewise one block, to a hole.
  void move_block(const Place& from, const Place& to);
  void clear(uint64_t seed);

  // Gives every dirty block its hash and address.
  void seal(Sealed& into);
  size_t cached_bytes() const { return cached_bytes_; }
  bool exceeds(const Limits& limits) const {
    return cached_bytes_ > limits.cached_bytes || dirty_blocks_ > limits.dirty_blocks;
  }
  // Seals and drops the blocks that have not been used lately, until it is within the limits. It
  // takes only a few steps, and the next call goes on from there. All that was sealed earlier must
  // be readable, and so must `into` before the tree is next used.
  void trim(const Limits& limits, Sealed& into);

  // From now on these blocks give Lost, cached or not, until they are overwritten or erased. Those
  // that the tree does not have are left out, unless they are moved there before the next call.
  void set_lost(std::vector<BlockName> blocks);
  std::vector<BlockName> lost() const;  // Ascending.
  bool has_losses() const { return !lost_.empty(); }
  bool is_lost(const Pointer& pointer) const { return lost_.contains(pointer.address); }
  void forget_loss(const Pointer& pointer) {
    if (has_losses()) lost_.erase(pointer.address);
  }
  // The first block at or after `from` that is lost, or lies below a lost one of at least that
  // height.
  uint64_t next_lost(Object object, uint64_t from, uint8_t height = 0) const;
  // Otherwise it must not be changed: what lies below a lost index block cannot be freed.
  bool has_whole_index(Object object) const {
    return !has_losses() || next_lost(object, 0, 1) == kObjectBlocks;
  }

  // Of a block whose parent is cached. It searches all that is.
  std::optional<BlockName> name_of(Address address) const;

  // Reads all of a sealed tree, and erases what is unsound. Returns the first such address.
  std::optional<Address> prune();

 private:
  // The leaves [first, end) under a slot, where a leaf is an object or a content block.
  struct Range {
    uint64_t first;
    uint64_t end;
  };
  struct Trimming {
    const Limits& limits;
    Sealed& sealed;
    size_t steps_left;
  };
  using LeafAction = std::function<void(Slot&)>;

  Slot* descend(Slot* slot, int levels, int wanted_levels, const Place& target);
  Slot& open_path(Slot& top, int levels, uint8_t leaf_height, const Place& target,
                  int wanted_levels = 0);
  void grow(Slot& root, uint64_t block);
  void shrink(Slot& root);
  std::optional<uint64_t> next_leaf(Slot& slot, int levels, const Place& place, Range range);
  uint64_t index_above(Slot& slot, const Place& place, Range range);
  void erase_leaves(Slot& slot, int levels, Range range, const LeafAction& erase);
  uint64_t erase_in_object(Slot& root, Range range);
  void tidy(Slot& slot);
  void discard(Slot& slot);
  bool try_load(Slot& slot, const Place& within = {});
  void seal(Slot& slot, Sealed& into);
  static std::optional<BlockName> name_of(Address address, const Slot& slot, const Place& place);
  bool mark_lost(const BlockName& name);
  void unload(Slot& slot);
  void evict();
  void evict(Slot& slot);
  bool trim(Slot& slot, size_t depth, Trimming& trimming);
  bool prune(Slot& slot, std::optional<Address>& first_unsound);

  BlockSource& source_;
  Space& space_;
  uint64_t seed_;
  Slot root_;
  std::map<Address, BlockName> lost_;
  std::vector<BlockName> lost_elsewhere_;
  uint64_t dirty_blocks_ = 0;
  size_t cached_bytes_ = 0;
  std::array<size_t, kRootHeight + 1> hand_{};  // The branch at each depth that trim() has reached.
};

}  // namespace understudy::volume
