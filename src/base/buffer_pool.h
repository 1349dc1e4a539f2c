// Hands out runs of whole blocks from a memory file, which another process can map too. The run
// that was freed last is used first, so a steady load causes no page faults.
#pragma once

#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/fd.h"

namespace understudy {

// For any thread.
class BufferPool {
 public:
  static constexpr size_t kBlockSize = 4 * kKiB;
  // Of addresses only. A run keeps its size for good, so this must cover every size's peak.
  static constexpr size_t kSize = 256 * kGiB;

  // An empty file for a pool, and a mapping of kSize bytes of one.
  static Fd create_file();
  static uint8_t* map(int fd, int protection);

  explicit BufferPool(Fd file = create_file());
  ~BufferPool();

  MutableBytes take(size_t size);
  void give_back(MutableBytes run);
  // Returns to the kernel the runs that have been free since before the last call.
  void sweep();

  int fd() const { return file_.get(); }
  // Where these bytes lie in the file, if they do.
  std::optional<uint64_t> offset_of(ByteView bytes) const;

 private:
  // The free runs of one size. The first `cold` have no memory, and the first `idle` have not been
  // taken since the last sweep.
  struct Shelf {
    std::vector<uint8_t*> runs;
    size_t cold = 0;
    size_t idle = 0;
  };

  MutableBytes grow(size_t size);

  Fd file_;
  uint8_t* start_;
  std::mutex mutex_;
  size_t used_ = 0;
  std::vector<Shelf> shelves_;
};

// Where Buffers come from. It is never destroyed, and a forked child must not use its parent's.
BufferPool& process_pool();
// Before its first use, puts it in a file that another process has made.
void place_process_pool(Fd file);

}  // namespace understudy
