// Gives one address space its mappings and its pages, once it has a carrier.
#pragma once

#include <boost/container/flat_set.hpp>
#include <mutex>

#include "runtime/checkpoint/overflow.h"
#include "runtime/checkpoint/stored_pages.h"

namespace understudy::runtime {

// What has been written to a mould.
struct Moulded {
  boost::container::flat_set<Address> slices;
  // If the mould still has a page there, it is that one.
  boost::container::flat_map<Address, const volume::Pointer*> pooled;
};

// Into the calling carrier, which holds `target`. The part lies within one region and one huge
// page.
void write_stored(const StoredPages& stored, AddressRange part, AddressSpace& target);

// What the carriers of one restore share.
struct RestoreCommons {
  Overflow overflow;
  std::map<const AddressSpace*, int32_t> owners;
  std::mutex mutex;  // For the overflow, the volume, and all counts of references.

  auto alone(const auto& work) {
    const std::lock_guard lock(mutex);
    return work();
  }
};

// A pooled space fills itself between the two calls, while the caller goes on to others.
class SpaceRestore {
 public:
  SpaceRestore(const StoredPages& stored, Moulded moulded, RestoreCommons& commons)
      : stored_(stored), moulded_(std::move(moulded)), commons_(commons) {}
  SpaceRestore(const SpaceRestore&) = delete;
  ~SpaceRestore();

  void begin(const AddressSpace* mould);
  void finish();

 private:
  StoredPages::Slices keep_inherited() const;
  void fill(Overflow* overflow);
  void complete();
  PageMap::Pages find_different(Address slice, const PageMap::Pages& inherited) const;
  void write(AddressRange run);

  const StoredPages& stored_;
  Moulded moulded_;
  RestoreCommons& commons_;
  AddressSpace::Steps mapping_;
  bool is_filling_ = false;
  std::vector<AddressRange> put_off_;  // Parts of paged files, whose faults reach the volume.
};

}  // namespace understudy::runtime
