// Reads a committed checkpoint beside its writer, with no cache. Nothing here throws at a bad block
// or marks the folder, so it also works on a checkpoint that is damaged.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "volume/block_file.h"
#include "volume/used_map.h"

namespace understudy::volume {

// Another replica finds the same block by its place, and knows it by its hash.
struct Located {
  Part part = kFiles;
  Place place;
  Pointer pointer;

  // Whether it is the same block, wherever it is stored.
  bool names(const Located& other) const {
    return part == other.part && place == other.place && pointer.hash == other.pointer.hash;
  }
};

enum class Holding : uint8_t {
  kSound,
  kDamaged,
  kOutOfReach,  // An index block above it is damaged.
  kOther,       // The checkpoint has something else in its place, or nothing.
};

class CheckpointReader {
 public:
  struct Finding {
    Holding holding = Holding::kOther;
    Address address = 0;
    Bytes block;  // If it is sound.
  };

  // The index blocks that were last passed, by height. Neighbours share most of their way.
  struct Trail {
    struct Step {
      Pointer pointer;
      std::vector<Pointer> children;
    };
    std::array<Step, kRootHeight + 1> steps;
  };

  // Throws Damaged if the manifest or a file is missing.
  CheckpointReader(const Folder& folder, Access access);

  const Manifest& manifest() const { return manifest_; }
  uint64_t seed() const { return manifest_.checkpoint.seed; }
  uint64_t blocks(Part part) const {
    return count_used(manifest_, part) - (part == kFiles ? blocks_left_out_ : 0);
  }
  Located root(Part part) const;
  // Since then, its blocks may have been reused.
  bool is_replaced() const;

  // Unchecked, and valid until the next call.
  MutableBytes read(std::span<const Located> blocks);
  // If these lie close together and in order, has the disk begin on them and on some that follow.
  void read_ahead_of(std::span<const Located> blocks);
  // Looks below `root`, which may be a kept checkpoint's. The block itself is not read.
  Finding locate(Located root, const Located& wanted, Trail& trail);
  Finding find(const Located& wanted);
  // Reads all of the files' index, and visits each block that has one of those hashes.
  using Visit = std::function<void(const Pointer&, ByteView block)>;
  void visit_by_hash(const std::set<uint64_t>& hashes, const Visit& visit);
  // Shows `wants` each block from `top` down, and reads the stored ones that it wants. Returns
  // those of them that are unsound.
  std::vector<Located> walk(const Located& top, const std::function<bool(const Located&)>& wants);
  // From now on, it reads as if those objects of the files were empty. They must be in order.
  void leave_out(std::span<const Object> objects);
  // Reads every used block, to find those that are out of reach. Gives their bytes, or none.
  std::vector<Bytes> search(std::span<const Located> wanted);

 private:
  Pointer without(const Located& index, std::span<const Object> objects);

  Folder folder_;
  Manifest manifest_;
  uint64_t identity_;  // As it is stored.
  // Index blocks without what is left out, by their addresses and hashes.
  std::map<std::pair<Address, uint64_t>, Bytes> edited_;
  uint64_t blocks_left_out_ = 0;
  PerPart<std::unique_ptr<BlockFile>> files_;
  Bytes buffer_;
  PerPart<uint64_t> read_ahead_to_{};
};

}  // namespace understudy::volume
