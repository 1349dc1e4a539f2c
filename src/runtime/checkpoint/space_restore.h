// Gives one address space its mappings and its pages, once it has a carrier.
#pragma once

#include <boost/container/flat_set.hpp>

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
void write_stored(const StoredPages& stored, AddressRange part, const AddressSpace& target);

// A pooled space fills itself between the two calls, while the caller goes on to others. All that
// touches what spaces have in common is done within the calls.
class SpaceRestore {
 public:
  SpaceRestore(const StoredPages& stored, Moulded moulded)
      : stored_(stored), moulded_(std::move(moulded)) {}
  SpaceRestore(const SpaceRestore&) = delete;
  ~SpaceRestore();

  void begin(const AddressSpace* mould, int32_t owner, Overflow& overflow);
  void finish();

 private:
  StoredPages::Slices keep_inherited() const;
  void fill(Overflow* overflow);
  PageMap::Pages find_different(Address slice, const PageMap::Pages& inherited) const;
  void write(AddressRange run);

  const StoredPages& stored_;
  Moulded moulded_;
  bool is_filling_ = false;
  std::vector<AddressRange> put_off_;  // Parts of paged files, whose faults reach the volume.
};

}  // namespace understudy::runtime
