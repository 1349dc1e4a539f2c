// Gives io_uring the faults of old and of overloaded kernels, by standing in for liburing's
// io_uring_submit. It is for one thread.
#pragma once

#include <deque>
#include <map>

#include "base/files.h"

namespace understudy::log::testing {

class FaultyRing {
 public:
  FaultyRing();
  FaultyRing(const FaultyRing&) = delete;
  FaultyRing& operator=(const FaultyRing&) = delete;
  ~FaultyRing();

  // As a loss of power does to ext4 before Linux 6.1.64, where a synchronous direct write syncs its
  // file first, and only then makes it longer.
  void drop_unsynced_sizes();

  // One error for each of the next submissions, which leaves its request in the ring.
  std::deque<int> refusals;
  // One for each of the next requests, which ends with it and does nothing. Zero spares one.
  std::deque<int> failures;
  int syncs = 0;
  std::map<Path, uint64_t> synced_sizes;
};

}  // namespace understudy::log::testing
