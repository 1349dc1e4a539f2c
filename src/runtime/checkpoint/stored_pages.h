// Reads the private pages of a checkpoint that is being restored.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "runtime/carrier/page_map.h"
#include "runtime/channel/attachments.h"
#include "runtime/kernel/address_space.h"
#include "volume/volume.h"

namespace understudy::runtime {

// Throws volume::Damaged unless the checkpoint may have pages there.
void require_mapped(const AddressSpace& space, Address start, uint64_t size);

class StoredPool {
 public:
  explicit StoredPool(volume::Volume& volume) : volume_(volume) {}

  volume::Volume& volume() const { return volume_; }
  // Equal pages give the same object.
  const volume::Pointer& find(PoolSlot slot);
  // All that were found, as they lie on the disk.
  std::vector<volume::Pointer> found_in_order() const;

 private:
  volume::Volume& volume_;
  std::deque<volume::Pointer> blocks_;
  boost::unordered_flat_map<PoolSlot, const volume::Pointer*> by_slot_;
};

// Those of one address space. Pooled ones may be read by several carriers at once.
class StoredPages {
 public:
  using Slices = boost::container::flat_map<Address, PageMap::Pages>;

  StoredPages(AddressSpace& space, StoredPool& pool);

  static size_t number_of(Address page) { return page % kHugePageSize / kPageSize; }

  AddressSpace& space() const { return space_; }
  // By the starts of the huge pages that have any.
  const Slices& slices() const { return slices_; }
  bool has(Address page) const;
  uint64_t pooled_bytes() const { return pooled_.size() * kPageSize; }

  // These take a page that it has. The first gives null unless it is pooled.
  const volume::Pointer* in_pool(Address page) const;
  uint64_t hash_at(Address page) const;
  // Missing pages are zeros.
  void read(Address start, MutableBytes into) const;

 private:
  void add(Address start, uint64_t size);

  AddressSpace& space_;
  volume::Volume& volume_;
  Slices slices_;
  boost::container::flat_map<Address, const volume::Pointer*> pooled_;
};

}  // namespace understudy::runtime
