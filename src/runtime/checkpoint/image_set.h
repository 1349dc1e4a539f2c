// The memory images of one checkpoint.
//
// The cut only leaves each carrier an errand, which captures its image. Helpers then hurry those
// along on other cores, and a process that gets the turn sooner does its own first. So the number
// of processes adds little to the cut, and the server never waits for the disk.
#pragma once

#include <condition_variable>
#include <deque>

#include "runtime/checkpoint/memory_image.h"

namespace understudy::runtime {

class ImageSet {
 public:
  // In the cut, once shared memory is frozen. Only the caller's own image is captured here.
  // Without a seed there is no pool.
  ImageSet(std::optional<uint64_t> seed, size_t helpers);

  // Afterwards, on that many background threads.
  void help();
  // On one more. The destructor may have to wait, so it belongs there too.
  void attach_to(volume::Draft& draft);

 private:
  void capture(MemoryImage& image, AddressSpace& space);
  Carrier* next_to_hurry();
  MemoryImage* next_captured(uint64_t freed_bytes);

  std::unique_ptr<PagePool> pool_;
  std::deque<MemoryImage> images_;

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::condition_variable has_news_;
  // A heap by their last turns, since those that ran last are the likeliest to run next.
  std::vector<std::pair<uint64_t, Carrier*>> unhurried_;
  std::deque<MemoryImage*> captured_;
  uint64_t copied_bytes_ = 0;
  uint64_t most_copied_;
  size_t helpers_;
};

}  // namespace understudy::runtime
