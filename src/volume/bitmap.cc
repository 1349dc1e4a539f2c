#include "volume/bitmap.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/error.h"

namespace understudy::volume {
namespace {

constexpr size_t kMostPackedEdges = 4096;  // Half of what the bits take.
constexpr size_t kPackedAtOnce = 64;

// Calls `visit(unit, first, length)` for the part of each set run that lies in each unit.
void for_each_part(std::span<const uint32_t> edges, uint32_t unit, const auto& visit) {
  for (size_t i = 0; i < edges.size(); i += 2) {
    for (uint32_t at = edges[i]; at < edges[i + 1];) {
      const uint32_t length = std::min(edges[i + 1] - at, unit - at % unit);
      visit(at / unit, at % unit, length);
      at += length;
    }
  }
}

struct RunWriter {
  // Edges never go back. Two in one place cancel.
  void turn_at(uint64_t edge) {
    if (edge != run_start || runs.empty()) {
      runs.push_back(edge - std::exchange(run_start, edge));
    } else {
      run_start -= runs.back();
      runs.pop_back();
    }
  }

  Bitmap::Runs runs;
  uint64_t run_start = 0;
};

}  // namespace

std::shared_ptr<Bitmap::Chunk> Bitmap::Chunk::packed(const Edges& edges) {
  auto chunk = std::make_shared<Chunk>();
  chunk->edges = edges;
  for_each_part(edges, kStretchBlocks, [&](size_t stretch, uint32_t, uint32_t length) {
    chunk->counts[stretch] += length;
  });
  chunk->least_count = std::ranges::min(chunk->counts);
  return chunk;
}

uint64_t Bitmap::Chunk::packed_word(size_t index) const {
  auto edge = std::ranges::upper_bound(edges, index * 64);
  uint64_t bits = (edge - edges.begin()) % 2 == 1 ? UINT64_MAX : 0;
  for (; edge != edges.end() && *edge / 64 == index; ++edge) bits ^= UINT64_MAX << (*edge % 64);
  return bits;
}

Bitmap::Edges Bitmap::Chunk::find_edges() const {
  Edges found = edges;
  uint64_t carry = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    for (uint64_t turns = words[index] ^ (words[index] << 1 | carry); turns != 0;
         turns &= turns - 1) {
      found.push_back(index * 64 + std::countr_zero(turns));
    }
    carry = words[index] >> 63;
  }
  if (carry != 0) found.push_back(kChunkBlocks);
  return found;
}

std::shared_ptr<Bitmap::Chunk> Bitmap::Chunk::unpacked() const {
  auto chunk = std::make_shared<Chunk>();
  chunk->counts = counts;
  chunk->words = words;
  chunk->words.resize(kChunkWords);
  for_each_part(edges, 64, [&](size_t word, uint32_t first, uint32_t length) {
    chunk->words[word] |= UINT64_MAX >> (64 - length) << first;
  });
  return chunk;
}

Bitmap::Bitmap(const Runs& runs) {
  Edges edges;
  const auto close_chunk = [&] {
    if (edges.empty()) return;
    chunks_.back() = Chunk::packed(edges);
    if (edges.size() > kMostPackedEdges) chunks_.back() = chunks_.back()->unpacked();
    edges.clear();
  };
  uint64_t position = 0;
  for (size_t i = 0; i < runs.size(); position += runs[i++]) {
    const uint64_t end = position + runs[i];
    INVARIANT(end <= UINT32_MAX);
    if (i % 2 == 0 || runs[i] == 0) continue;
    const std::array run{static_cast<uint32_t>(position), static_cast<uint32_t>(end)};
    for_each_part(run, kChunkBlocks, [&](size_t chunk, uint32_t first, uint32_t length) {
      if (chunk >= chunks_.size()) close_chunk();
      chunks_.resize(chunk + 1);
      edges.insert(edges.end(), {first, first + length});
    });
    words_ = (end + 63) / 64;
  }
  close_chunk();
}

Bitmap::Bitmap(const Bitmap& other) : chunks_(other.chunks_), words_(other.words_) {
  for (const std::shared_ptr<Chunk>& chunk : chunks_) {
    if (chunk) chunk->is_shared.store(true, std::memory_order_relaxed);
  }
}

Bitmap::Runs Bitmap::changes_since(const Bitmap& earlier) const {
  RunWriter writer;
  const auto edges_of = [](const Chunk* chunk) { return chunk ? chunk->find_edges() : Edges(); };
  for (size_t chunk = 0; chunk < std::max(chunks_.size(), earlier.chunks_.size()); ++chunk) {
    if (find(chunk) == earlier.find(chunk)) continue;
    Edges edges;
    std::ranges::set_symmetric_difference(edges_of(find(chunk)), edges_of(earlier.find(chunk)),
                                          std::back_inserter(edges));
    for (const uint32_t within : edges) writer.turn_at(chunk * kChunkBlocks + within);
  }
  return std::move(writer.runs);
}

Bitmap::Runs Bitmap::exclusive_or(const Runs& one, const Runs& other) {
  RunWriter writer;
  writer.runs.reserve(one.size() + other.size());
  std::array<std::span<const uint32_t>, 2> rest{one, other};
  std::array<uint64_t, 2> reached{};
  const auto next = [&](size_t side) {
    return rest[side].empty() ? UINT64_MAX : reached[side] + rest[side].front();
  };
  while (!rest[0].empty() || !rest[1].empty()) {
    const size_t side = next(0) < next(1) ? 0 : 1;
    writer.turn_at(reached[side] = next(side));
    rest[side] = rest[side].subspan(1);
  }
  return std::move(writer.runs);
}

void Bitmap::pack_some() {
  for (size_t passed = 0, tried = 0; passed < chunks_.size() && tried < kPackedAtOnce; ++passed) {
    std::shared_ptr<Chunk>& chunk = chunks_[next_to_pack_++ % chunks_.size()];
    if (!chunk || chunk->is_packed() || !chunk->is_shared.load(std::memory_order_relaxed)) continue;
    ++tried;
    if (const Edges edges = chunk->find_edges(); edges.size() <= kMostPackedEdges)
      chunk = Chunk::packed(edges);
  }
}

void Bitmap::set_word(size_t index, uint64_t bits) {
  if (index >= words_) {
    words_ = index + 1;
    chunks_.resize(index / kChunkWords + 1);
  }
  std::shared_ptr<Chunk>& chunk = chunks_[index / kChunkWords];
  if (!chunk) chunk = std::make_shared<Chunk>();
  if (chunk->is_packed() || chunk->is_shared.load(std::memory_order_relaxed))
    chunk = chunk->unpacked();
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

Bitmap Bitmap::shared_with(const Bitmap& other) const {
  Bitmap either = *this;
  either.add(other);
  return Bitmap(exclusive_or(either.runs(), changes_since(other)));
}

uint64_t Bitmap::count() const {
  uint64_t count = 0;
  for (const std::shared_ptr<Chunk>& chunk : chunks_) {
    if (chunk) count = std::accumulate(chunk->counts.begin(), chunk->counts.end(), count);
  }
  return count;
}

}  // namespace understudy::volume
