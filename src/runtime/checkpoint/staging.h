// Holds copied pages until a checkpoint's writer gets to them. They lie in memory files that nobody
// maps, so they cost the carriers no page tables, and go back to the host as soon as they are
// taken.
#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>

#include "base/bytes.h"
#include "base/fd.h"

namespace understudy::runtime {

// For any thread of any carrier.
class Staging {
 public:
  struct Parcel {
    int file = -1;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  Staging();

  Parcel put(std::span<const iovec> pages);
  // Takes pages off the parcel's start.
  static void take(Parcel& parcel, MutableBytes into);

 private:
  // Linux lets one process at a time write to each.
  struct File {
    Fd descriptor;
    std::atomic<uint64_t> size = 0;
  };

  std::array<File, 16> files_;
  std::atomic<size_t> parcels_ = 0;
};

}  // namespace understudy::runtime
