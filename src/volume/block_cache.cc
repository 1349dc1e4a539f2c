#include "volume/block_cache.h"

#include <emmintrin.h>

#include <algorithm>

namespace understudy::volume {
namespace {

// How many times in a lap the helper is woken, at most.
constexpr size_t kBatchesPerLap = 16;
constexpr Duration kIdleTime = 5s;

// New content is seldom read soon, and would push the server's own memory out of the processor.
void copy_past_caches(ByteView from, MutableBytes to) {
#pragma GCC unroll 4
  for (size_t at = 0; at < kBlockSize; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(&to[at]),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&from[at])));
  }
}

}  // namespace

BlockCache::BlockCache(BlockFile& file, const Space& space, size_t bytes, Helper helper)
    : file_(file), space_(space), helper_(std::move(helper)), ring_(bytes / sizeof(Chunk)) {
  INVARIANT(ring_.size() >= 2);
}

ByteView BlockCache::find(const Pointer& pointer) {
  was_used_ = true;
  // Neighbours in a file mostly came in together.
  if (const ByteView next = block_at(last_found_ + 1, pointer); !next.empty()) {
    ++last_found_;
    return next;
  }
  const auto found = positions_.find(pointer.address);
  if (found == positions_.end()) return {};
  last_found_ = found->second;
  return block_at(last_found_, pointer);
}

ByteView BlockCache::find_metadata(Address address) const {
  const auto found = positions_.find(address);
  return found != positions_.end() ? block_at(found->second, {.address = address}) : ByteView();
}

// The address alone proves nothing: it may have been written again since, even as metadata.
ByteView BlockCache::block_at(uint64_t position, const Pointer& pointer) const {
  const Chunk* const chunk = ring_[position / kChunkBlocks % ring_.size()].get();
  if (chunk == nullptr) return {};
  const size_t index = position % kChunkBlocks;
  const Label& label = chunk->labels[index];
  if (label.address != pointer.address || label.hash != pointer.hash) return {};
  return block_of(ByteView(chunk->blocks), index);
}

void BlockCache::put(const Pointer& pointer, ByteView block, bool is_dirty) {
  INVARIANT(block.size() == kBlockSize);
  was_used_ = true;
  const auto found = positions_.find(pointer.address);
  const bool in_place = found != positions_.end() && found->second / kChunkBlocks >= closed_;
  const uint64_t position = in_place ? found->second : next_position_;
  if (!in_place) {
    if (position % kChunkBlocks == 0) begin_chunk(position / kChunkBlocks);
    positions_[pointer.address] = next_position_++;
  }
  Chunk& chunk = chunk_at(position / kChunkBlocks);
  const size_t index = position % kChunkBlocks;
  chunk.labels[index] = {pointer.hash, pointer.address, is_dirty};
  const auto copy = is_dirty && !in_place ? copy_past_caches : copy_content;
  copy(block, block_of(MutableBytes(chunk.blocks), index));
  traffic_ += is_dirty ? 1 : 0;
}

// Keeping costs a copy, which a file that is only passing through would never repay.
bool BlockCache::is_worth_keeping(std::span<const Pointer> run) {
  const Address address = run.front().address;
  traffic_ += run.size();
  const Miss last = std::exchange(misses_[address % (misses_.size() - 1)], {address, traffic_});
  return last.address == address && traffic_ - last.traffic < ring_.size() * kChunkBlocks / 2;
}

void BlockCache::begin_chunk(uint64_t number) {
  const uint64_t half = ring_.size() / 2;
  if (number >= closed_ + half + std::max<size_t>(ring_.size() / kBatchesPerLap, 1) &&
      close_before(number - half)) {
    wake_helper();
  }
  std::unique_ptr<Chunk>& chunk = ring_[number % ring_.size()];
  if (!chunk) {
    chunk = std::make_unique_for_overwrite<Chunk>();
    return;
  }
  const uint64_t replaced = number - ring_.size();
  write_before(replaced + 1);
  for (Label& label : chunk->labels) {
    const auto found = positions_.find(std::exchange(label, {}).address);
    if (found != positions_.end() && found->second / kChunkBlocks == replaced) {
      positions_.erase(found);
    }
  }
}

void BlockCache::tend(Duration now) {
  if (std::exchange(was_used_, false)) used_at_ = now;
  if (positions_.empty() || now - used_at_ < kIdleTime) return;
  close();
  if (const std::lock_guard lock(mutex_); written_ == closed_) {
    for (std::unique_ptr<Chunk>& chunk : ring_) chunk.reset();
    positions_ = {};
    return;
  }
  used_at_ = now;
  wake_helper();
}

void BlockCache::wake_helper() {
  if (helper_) helper_([this] { write_closed(); });
}

void BlockCache::close() {
  const uint64_t end = (next_position_ + kChunkBlocks - 1) / kChunkBlocks;
  next_position_ = end * kChunkBlocks;
  close_before(end);
}

// Every cut closes the ring, so no checkpoint needs an open block that has been freed. Returns
// whether there is anything to write.
bool BlockCache::close_before(uint64_t end) {
  bool has_dirty = false;
  for (uint64_t number = closed_; number < end; ++number) {
    for (Label& label : chunk_at(number).labels) {
      label.is_dirty = label.is_dirty && space_.is_live(label.address);
      has_dirty |= label.is_dirty;
    }
  }
  _mm_sfence();  // For copy_past_caches().
  closed_ = end;
  return has_dirty;
}

void BlockCache::write_closed() {
  write_before(closed_);
}

// Whoever needs a chunk written takes a turn at it, so nobody waits for a thread that has failed.
void BlockCache::write_before(uint64_t end) {
  INVARIANT(end <= closed_);
  std::unique_lock lock(mutex_);
  for (;;) {
    turn_ended_.wait(lock, [&] { return written_ >= end || !is_writing_; });
    if (written_ >= end) return;
    const Chunk& chunk = chunk_at(written_);
    is_writing_ = true;
    lock.unlock();
    std::exception_ptr failure;
    try {
      write_chunk(chunk);
    } catch (...) {
      failure = std::current_exception();
    }
    lock.lock();
    is_writing_ = false;
    turn_ended_.notify_all();
    if (failure) std::rethrow_exception(failure);
    ++written_;
  }
}

void BlockCache::write_chunk(const Chunk& chunk) {
  const auto& labels = chunk.labels;
  for (size_t first = 0, end = 0; first < kChunkBlocks; first = end) {
    end = first + 1;
    if (!labels[first].is_dirty) continue;
    while (end < kChunkBlocks && labels[end].is_dirty &&
           labels[end].address == labels[end - 1].address + 1) {
      ++end;
    }
    file_.write(labels[first].address, blocks_of(ByteView(chunk.blocks), first, end));
  }
}

}  // namespace understudy::volume
