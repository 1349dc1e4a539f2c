// Sparse objects in one block file, every block checked as it is read.
//
// An object is used in one of two ways. Bulk content passes through, with read() and write().
// Metadata is kept and changed in the tree, with view() and edit().
#pragma once

#include <atomic>

#include "volume/block_cache.h"
#include "volume/block_file.h"
#include "volume/manifest.h"
#include "volume/tree.h"
#include "volume/used_map.h"

namespace understudy::volume {

struct Located;

// A store as it was at a cut.
struct Frozen {
  Pointer root;
  std::shared_ptr<const Bitmap> used;
  uint64_t blanks = 0;
};

struct Written {
  uint64_t blocks_added = 0;
  uint64_t hash = 0;  // A function of the bytes, their offset within a block, and the seed alone.
};

class Store : private BlockSource {
 public:
  static constexpr size_t kDefaultCacheBytes = 64 * kMiB;

  // Opens the file first, and so holds a writer's lock by the time that load() is called.
  Store(const Folder& folder, Part part, Access access);
  void load(const Manifest& manifest);
  // The files of a checkpoint that is stored elsewhere. It is only read, and needs no load().
  Store(BlockSource& source, const Checkpoint& checkpoint);
  void set_cache_limit(size_t bytes) { limits_.cached_bytes = bytes; }
  // From now on content passes through a BlockCache, rather than straight to and from the file.
  void cache_content(size_t bytes, Helper helper);

  // Holes read as zeros.
  void read(Object object, uint64_t offset, MutableBytes into);
  Written write(Object object, uint64_t offset, ByteView bytes);
  // Content whose hashes are known, for any places.
  void put(std::span<const Located> blocks, ByteView bytes);
  // Makes [first, end) read as zeros, and returns how many blocks that freed.
  uint64_t zero(Object object, uint64_t first, uint64_t end);
  // Makes blank blocks of the holes among the blocks [first, end), and returns how many.
  uint64_t fill(Object object, uint64_t first, uint64_t end);
  // Points a block of an object to a blank one, or a sound one that the tree has lost track of.
  void adopt(Object object, uint64_t block, const Pointer& pointer);

  // A whole block, valid until the next call. The view of a hole is empty.
  ByteView view(Object object, uint64_t block);
  MutableBytes edit(Object object, uint64_t block);

  // Every change to a file system edits some block.
  uint64_t edits() const { return edits_; }

  bool has(Object object, uint64_t block) { return tree_->find({object, block}) != nullptr; }
  uint64_t hash_of_zeros();
  bool is_in_memory(const Pointer& pointer);
  // How many of those can be read without meeting Lost.
  uint64_t bytes_before_loss(Object object, uint64_t offset, uint64_t most) const;
  // Whether a stored block of that hash is there.
  bool matches(const Place& place, uint64_t hash);
  // The first hole in bulk content at or after `from`, or `end` if that comes first.
  uint64_t next_hole(Object object, uint64_t from, uint64_t end);

  // Writes the metadata that is only in memory.
  void spill();

  // A checkpoint's three steps. The last two may run on another thread.
  Frozen freeze();
  void make_durable();
  void write_frozen();  // The first half of that, which does not wait for the disk.
  void committed(const Kept& kept) { space_->commit_cut(kept); }

  // Empty, for encoding without allocating.
  Bytes& scratch() {
    scratch_.clear();
    return scratch_;
  }

  Tree& tree() { return *tree_; }
  BlockCache& content_cache() { return content_.value(); }
  BlockFile& file() { return *file_; }
  Space& space() { return *space_; }

 private:
  void read_run(const Place& first, std::span<const Pointer> run, MutableBytes into) override;
  [[noreturn]] void fail(Address address) const override;
  void read_blocks(Object object, uint64_t first, MutableBytes into);
  ByteView read_block(const Place& place, MutableBytes spare);
  ByteView find_in_memory(const Pointer& pointer);
  void fetch(const Place& first, std::span<const Pointer> run, MutableBytes into);
  Written write_blocks(Object object, uint64_t first, ByteView blocks);
  bool make_writable(Slot& slot);
  void seal();
  void write_sealed();
  void zero_within_block(Object object, uint64_t first, uint64_t end);
  void limit_cache() {
    if (tree_->exceeds(limits_) && !has_unwritten_) trim();
  }
  void trim();

  Part part_;
  std::optional<BlockFile> file_;
  BlockSource& source_;
  std::optional<Space> space_;
  std::optional<Tree> tree_;
  std::optional<BlockCache> content_;
  Tree::Limits limits_{kDefaultCacheBytes};
  Bytes scratch_;
  uint64_t edits_ = 0;
  std::optional<std::pair<uint64_t, uint64_t>> zeros_;  // A seed, and their hash under it.
  // Its memory is kept between cuts, because touching new pages would lengthen the pause.
  Sealed sealed_;
  std::atomic<bool> has_unwritten_ = false;  // While set, `sealed_` belongs to make_durable().
};

// Both stores of a folder, and the manifest that commits them together.
class Stores {
 public:
  Stores(const Folder& folder, Access access);
  void load(const Manifest& manifest);
  // Another writer has committed what was loaded, as that manifest.
  void follow(const Manifest& manifest);

  Store& operator[](Part part) { return part == kFiles ? files_ : attachments_; }

  using Save = void (*)(const Folder&, const Manifest&);

  // Both must be durable. Fills in the checkpoint's roots.
  void commit(Checkpoint checkpoint, const PerPart<Frozen>& frozen, const PerPart<Kept>& kept,
              Save save = save_manifest);
  // All three steps at once.
  void commit_now(Checkpoint checkpoint, Save save = save_manifest);

 private:
  Folder folder_;
  Store files_;
  Store attachments_;
  std::optional<UsedMap> map_;
  Pointer committed_root_;  // Of the files.
};

}  // namespace understudy::volume
