// One checkpoint's pool of pages, in which a server's small processes, and the members of a large
// family, store each distinct page once. Nothing carries over from one checkpoint to the next.
//
// A page's slot follows from its content, unless another page took that first. So most pages lie
// where the last checkpoint has them, or another replica's, and are neither written nor sent again.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/hash.h"
#include "runtime/carrier/layout.h"
#include "runtime/carrier/spin_lock.h"
#include "runtime/channel/attachments.h"
#include "runtime/checkpoint/staging.h"
#include "volume/volume.h"

namespace understudy::runtime {

class PagePool {
 public:
  // Copies of the pages that the pool lacked.
  struct NewPages {
    std::vector<PoolSlot> slots;
    Staging::Parcel parcel;
  };

  PagePool(uint64_t seed, size_t processes);

  // For the calling carrier's own memory. Any number may call it at once.
  std::vector<PooledRun> add(const std::vector<AddressRange>& pages, NewPages& fresh);

  // For a frozen copy's pages, which need no copy of their own.
  PooledRun store(Address start, ByteView pages, volume::Draft& draft);

  // Each of those copies must be put. The last call clears the slots that are not in use.
  static void put(NewPages fresh, volume::Draft& draft);
  void finish(volume::Draft& draft) const;

 private:
  // Each is small enough for the heap's huge pages, which spares every carrier a thousand faults.
  struct alignas(64) Shard {
    SpinLock mutex;
    boost::unordered_flat_map<PoolSlot, XXH128_hash_t> names;
  };

  // Also says whether it is new.
  std::pair<PoolSlot, bool> place(ByteView page);

  uint64_t seed_;
  uint64_t level_slots_;
  Staging staging_;
  std::array<Shard, 256> shards_;
};

}  // namespace understudy::runtime
