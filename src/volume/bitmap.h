// A set of blocks. A copy shares its chunks until either changes them, so copying does not take
// longer for a large store. Any thread may copy one that no thread changes. Chunks that are at rest
// keep only the edges of their runs.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "volume/block.h"

namespace understudy::volume {

class Bitmap {
 public:
  using Runs = std::vector<uint32_t>;  // Lengths of clear and set runs in turn.

  static constexpr size_t kWordBlocks = 64;
  static constexpr uint64_t kStretchBlocks = 1024;
  static constexpr size_t kChunkStretches = 256;

  Bitmap() = default;
  explicit Bitmap(const Runs& runs);
  Bitmap(const Bitmap& other);
  Bitmap(Bitmap&&) = default;
  Bitmap& operator=(Bitmap&&) = default;
  Runs runs() const { return changes_since({}); }
  // The blocks in which the two differ. The chunks that they share cost nothing.
  Runs changes_since(const Bitmap& earlier) const;
  static Runs exclusive_or(const Runs& one, const Runs& other);

  bool test(Address address) const { return (word(address / 64) >> (address % 64) & 1) != 0; }
  void set(Address address);
  void clear(Address address);
  void add(const Bitmap& other);
  Bitmap shared_with(const Bitmap& other) const;
  uint64_t count() const;
  uint64_t count_in(uint64_t stretch) const {
    const Chunk* chunk = find(stretch / kChunkStretches);
    return chunk != nullptr ? chunk->counts[stretch % kChunkStretches] : 0;
  }

  // No stretch of that one's chunk has fewer.
  uint64_t least_count_near(uint64_t stretch) const {
    const Chunk* chunk = find(stretch / kChunkStretches);
    return chunk != nullptr ? chunk->least_count : 0;
  }
  // Frees the memory of some chunks that have not changed since the last copy was made.
  void pack_some();

  size_t words() const { return words_; }
  uint64_t word(size_t index) const {
    const Chunk* chunk = find(index / kChunkWords);
    if (chunk == nullptr) return 0;
    return chunk->is_packed() ? chunk->packed_word(index % kChunkWords)
                              : chunk->words[index % kChunkWords];
  }

 private:
  static constexpr size_t kStretchWords = kStretchBlocks / kWordBlocks;
  static constexpr size_t kChunkWords = kChunkStretches * kStretchWords;

  static constexpr uint64_t kChunkBlocks = kChunkWords * kWordBlocks;

  using Edges = std::vector<uint32_t>;  // Where set runs begin and end, within a chunk.

  struct Chunk {
    static std::shared_ptr<Chunk> packed(const Edges& edges);
    bool is_packed() const { return words.empty(); }
    uint64_t packed_word(size_t index) const;
    Edges find_edges() const;
    std::shared_ptr<Chunk> unpacked() const;

    std::array<uint16_t, kChunkStretches> counts{};
    uint16_t least_count = 0;
    std::vector<uint64_t> words;
    Edges edges;
    std::atomic<bool> is_shared = false;  // It then never changes again.
  };

  const Chunk* find(size_t chunk) const {
    return chunk < chunks_.size() ? chunks_[chunk].get() : nullptr;
  }
  void set_word(size_t index, uint64_t bits);

  std::vector<std::shared_ptr<Chunk>> chunks_;  // Null if nothing in it was ever set.
  size_t words_ = 0;
  size_t next_to_pack_ = 0;
};

}  // namespace understudy::volume
