#include "volume/bitmap.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/error.h"

namespace understudy::volume {

Bitmap::Bitmap(const Runs& runs) {
  uint64_t position = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    const uint64_t end = position + runs[i];
    INVARIANT(end <= UINT32_MAX);
    while (i % 2 == 1 && position < end) {
      const uint64_t length = std::min(end - position, 64 - position % 64);
      set_word(position / 64, word(position / 64) | (UINT64_MAX >> (64 - length))
                                                        << (position % 64));
      position += length;
    }
    position = end;
  }
}

Bitmap::Bitmap(const Bitmap& other) : chunks_(other.chunks_), words_(other.words_) {
  for (const std::shared_ptr<Chunk>& chunk : chunks_) {
    if (chunk) chunk->is_shared.store(true, std::memory_order_relaxed);
  }
}

Bitmap::Runs Bitmap::runs() const {
  Runs runs;
  uint64_t run_start = 0;
  uint64_t carry = 0;
  for (size_t index = 0; index <= words_; ++index) {
    const uint64_t bits = word(index);
    for (uint64_t edges = bits ^ (bits << 1 | carry); edges != 0; edges &= edges - 1) {
      const uint64_t edge = index * 64 + std::countr_zero(edges);
      runs.push_back(edge - run_start);
      run_start = edge;
    }
    carry = bits >> 63;
  }
  return runs;
}

void Bitmap::set_word(size_t index, uint64_t bits) {
  if (index >= words_) {
    words_ = index + 1;
    chunks_.resize(index / kChunkWords + 1);
  }
  std::shared_ptr<Chunk>& chunk = chunks_[index / kChunkWords];
  if (!chunk || chunk->is_shared.load(std::memory_order_relaxed)) {
    const std::shared_ptr<Chunk> old = std::exchange(chunk, std::make_shared<Chunk>());
    if (old) static_cast<Bits&>(*chunk) = *old;
  }
  const uint64_t before = std::exchange(chunk->words[index % kChunkWords], bits);
  chunk->counts[index % kChunkWords / kStretchWords] += std::popcount(bits) - std::popcount(before);
}

void Bitmap::set(Address address) {
  set_word(address / 64, word(address / 64) | uint64_t{1} << (address % 64));
}

void Bitmap::clear(Address address) {
  set_word(address / 64, word(address / 64) & ~(uint64_t{1} << (address % 64)));
}

void Bitmap::add(const Bitmap& other) {
  for (size_t chunk = 0; chunk < other.chunks_.size(); ++chunk) {
    if (other.find(chunk) == find(chunk)) continue;
    for (size_t i = chunk * kChunkWords; i < (chunk + 1) * kChunkWords; ++i) {
      if ((other.word(i) & ~word(i)) != 0) set_word(i, word(i) | other.word(i));
    }
  }
}

uint64_t Bitmap::count() const {
  uint64_t count = 0;
  for (const std::shared_ptr<Chunk>& chunk : chunks_) {
    if (chunk) count = std::accumulate(chunk->counts.begin(), chunk->counts.end(), count);
  }
  return count;
}

}  // namespace understudy::volume
