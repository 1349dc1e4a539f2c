// Content blocks that were lately written or read, in a ring that stands before their file.
//
// A write is only a copy into the ring. Half a lap later a helper puts it into the file, unless it
// has been overwritten or freed by then. Blocks are checked before they come in, and not again.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "volume/block_file.h"
#include "volume/space.h"

namespace understudy::volume {

// Runs a job on another thread, soon. If the job throws, the volume must no longer be used.
using Helper = std::function<void(std::function<void()>)>;

// Only the thread that uses the store may call it, except for write_closed().
class BlockCache {
 public:
  // Without a helper, the caller writes whatever must leave the ring.
  BlockCache(BlockFile& file, const Space& space, size_t bytes, Helper helper);

  // Empty if it is not here. Valid until the next block is added.
  ByteView find(const Pointer& pointer);
  // The block must be fresh. Waits if the file is a whole lap behind.
  void write(const Pointer& pointer, ByteView block) { put(pointer, block, true); }
  // A sound block of the file that is not here.
  void keep(const Pointer& pointer, ByteView block) { put(pointer, block, false); }
  // Notes a run that is not here, and says whether keeping it last time would have spared this.
  bool is_worth_keeping(std::span<const Pointer> run);

  // For blocks that leave the tree's own cache. Their hashes do not tell them apart, so these go by
  // the address alone, and must hear when a block is written there in any other way.
  void write_metadata(Address address, ByteView block) { put({.address = address}, block, true); }
  ByteView find_metadata(Address address) const;
  void forget(Address address) { positions_.erase(address); }

  // Empties the ring, and frees its memory, once it has not been used for a while.
  void tend(Duration now);

  // Fixes all that has been written so far, without I/O.
  void close();
  // Returns once all that is fixed is in the file. Any thread may call it.
  void write_closed();

 private:
  // One short of a power of two, which leaves room for the labels and the allocator's header.
  static constexpr size_t kChunkBlocks = 63;

  struct Label {
    uint64_t hash = 0;
    Address address = 0;
    bool is_dirty = false;
  };

  struct Chunk {
    std::array<Label, kChunkBlocks> labels;
    alignas(64) std::array<uint8_t, kChunkBlocks * kBlockSize> blocks;
  };

  struct Miss {
    Address address = 0;
    uint32_t traffic = 0;
  };

  Chunk& chunk_at(uint64_t number) const { return *ring_[number % ring_.size()]; }
  ByteView block_at(uint64_t position, const Pointer& pointer) const;
  void put(const Pointer& pointer, ByteView block, bool is_dirty);
  void begin_chunk(uint64_t number);
  void wake_helper();
  bool close_before(uint64_t end);
  void write_before(uint64_t end);
  void write_chunk(const Chunk& chunk);

  BlockFile& file_;
  const Space& space_;
  Helper helper_;

  // Chunks, and positions of blocks, are numbered for ever: they do not start again with each lap.
  std::vector<std::unique_ptr<Chunk>> ring_;
  boost::unordered_flat_map<Address, uint64_t> positions_;
  uint64_t next_position_ = 0;
  uint64_t last_found_ = 0;
  bool was_used_ = false;
  Duration used_at_{};

  std::array<Miss, 1024> misses_{};
  uint32_t traffic_ = 0;  // Blocks written or missed, wrapping.

  // The chunks in [written_, closed_) do not change, and go to the file in order. So a block that
  // is written twice, or freed and used again, ends up as it was written last.
  std::atomic<uint64_t> closed_ = 0;
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  uint64_t written_ = 0;
  bool is_writing_ = false;
};

}  // namespace understudy::volume
