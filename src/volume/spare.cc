#include "volume/spare.h"

namespace understudy::volume {
namespace {

constexpr const char* kSpareFile = "spare";

using Blocks = std::map<Address, Bytes>;

Blocks load_spares(const Folder& folder) try {
  return decode<Blocks>(folder->load(kSpareFile).value_or(Bytes()));
} catch (const DecodeError&) {
  return {};
}

enum class Prefer : uint8_t { kSpare, kStore };

// For as long as either copy is sound.
Blocks top_blocks(BlockFile& files, const Blocks& spares, Prefer prefer, Pointer next,
                  uint64_t seed) {
  Blocks blocks;
  while (next.address != 0) {
    Bytes block = spares.contains(next.address) ? spares.at(next.address) : Bytes();
    block.resize(kBlockSize);
    if (prefer == Prefer::kStore || !is_sound(block, next, seed)) {
      Bytes stored(kBlockSize);
      files.read(next.address, stored);
      if (is_sound(stored, next, seed)) block = stored;
    }
    if (!is_sound(block, next, seed)) break;
    blocks[next.address] = block;
    next = next.height > 0 ? decode_index(block, next, seed)->front() : Pointer();
  }
  return blocks;
}

}  // namespace

void save_spares(const Folder& folder, BlockFile& files, Pointer old_root, const Checkpoint& next) {
  const Blocks old = load_spares(folder);
  Blocks blocks = top_blocks(files, old, Prefer::kSpare, next.roots[kFiles], next.seed);
  blocks.merge(top_blocks(files, old, Prefer::kSpare, old_root, next.seed));
  if (!std::ranges::includes(old, blocks)) folder->replace(kSpareFile, encode(blocks));
}

void use_spares(const Folder& folder, BlockFile& files, const Checkpoint& checkpoint) {
  files.read_instead(top_blocks(files, load_spares(folder), Prefer::kStore,
                                checkpoint.roots[kFiles], checkpoint.seed));
}

}  // namespace understudy::volume
