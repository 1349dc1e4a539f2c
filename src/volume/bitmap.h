// A set of blocks. A copy shares its chunks until either changes them, so copying does not take
// longer for a large store. Any thread may copy one that no thread changes.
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

  Bitmap() = default;
  explicit Bitmap(const Runs& runs);
  Bitmap(const Bitmap& other);
  Bitmap(Bitmap&&) = default;
  Bitmap& operator=(Bitmap&&) = default;
  Runs runs() const;

  bool test(Address address) const { return (word(address / 64) >> (address % 64) & 1) != 0; }
  void set(Address address);
  void clear(Address address);
  void add(const Bitmap& other);
  uint64_t count() const;
  uint64_t count_in(uint64_t stretch) const {
    const Chunk* chunk = find(stretch / kChunkStretches);
    return chunk != nullptr ? chunk->counts[stretch % kChunkStretches] : 0;
  }

  size_t words() const { return words_; }
  uint64_t word(size_t index) const {
    const Chunk* chunk = find(index / kChunkWords);
    return chunk != nullptr ? chunk->words[index % kChunkWords] : 0;
  }

 private:
  static constexpr size_t kChunkStretches = 256;
  static constexpr size_t kStretchWords = kStretchBlocks / kWordBlocks;
  static constexpr size_t kChunkWords = kChunkStretches * kStretchWords;

  struct Bits {
    std::array<uint16_t, kChunkStretches> counts{};
    std::array<uint64_t, kChunkWords> words{};
  };
  struct Chunk : Bits {
    std::atomic<bool> is_shared = false;  // It then never changes again.
  };

  const Chunk* find(size_t chunk) const {
    return chunk < chunks_.size() ? chunks_[chunk].get() : nullptr;
  }
  void set_word(size_t index, uint64_t bits);

  std::vector<std::shared_ptr<Chunk>> chunks_;  // Null if nothing in it was ever set.
  size_t words_ = 0;
};

}  // namespace understudy::volume
