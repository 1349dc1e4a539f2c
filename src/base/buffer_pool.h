// Hands out runs of whole blocks from a memory file, which another process can map too. The run
// that was freed last is used first, so a steady load causes no page faults.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/fd.h"
#include "base/time.h"

namespace understudy {

// Joining small pages into a huge one visits each process that maps their file, for each page, and
// holds up whoever touches them. That takes 3 ms with so many. With more, only empty ones are
// joined.
inline constexpr size_t kMostSharersForJoining = 40;

// For any thread. Only taking and giving back are quick.
class BufferPool {
 public:
  static constexpr size_t kBlockSize = 4 * kKiB;
  static constexpr size_t kSize = 256 * kGiB;  // Of addresses only.

  // An empty file for a pool, and a mapping of one.
  static Fd create_file();
  static uint8_t* map(int fd, int protection, size_t size = kSize);

  explicit BufferPool(Fd file = create_file());
  ~BufferPool();

  MutableBytes take(size_t size);
  void give_back(MutableBytes run);

  // Returns to the kernel the runs that have been free since before the last call.
  void sweep();
  // While the pool grows, puts it in huge pages: a disk takes direct writes from those twice as
  // fast.
  void make_huge_pages_until(Instant end);
  // How many processes map the pool.
  void set_sharers(size_t processes);

  int fd() const { return file_.get(); }
  // Where these bytes lie in the file, if they do.
  std::optional<uint64_t> offset_of(ByteView bytes) const;

 private:
  // The free runs of one size. The first `idle` have not been taken since the last sweep.
  struct Shelf {
    std::vector<uint8_t*> runs;
    size_t idle = 0;
  };

  // The room for one huge page. New runs are cut from extents in which there are none.
  struct Extent {
    enum class Pages : uint8_t { kNone, kSmall, kHuge, kWithHoles };

    size_t in_runs = 0;
    Pages pages = Pages::kNone;
  };

  void for_each_extent(MutableBytes run, const auto& visit);
  size_t place_for(size_t size) const;
  MutableBytes cut(size_t size);
  void reach(size_t extents);
  std::vector<MutableBytes> take_idle_runs();
  std::optional<size_t> next_to_make_huge();

  Fd file_;
  size_t size_;  // Less than kSize under a limit on addresses or on the size of files.
  uint8_t* start_;
  std::mutex mutex_;
  std::condition_variable grew_;
  std::vector<Shelf> shelves_;
  std::vector<Extent> extents_;
  size_t last_cut_end_ = 0;
  size_t cut_since_sweep_ = 0;
  bool is_crowded_ = false;
};

// Where Buffers come from. It is never destroyed, and a forked child must not use its parent's.
BufferPool& process_pool();
// Before its first use, puts it in a file that another process has made.
void place_process_pool(Fd file);

}  // namespace understudy
