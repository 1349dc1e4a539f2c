// One address space's mappings and private pages, on their way into a checkpoint.
//
// A small space copies the pages that the pool lacks, which is quicker than a fork. Any other is
// frozen by a fork, and is written from that copy to an attachment whose offsets are addresses.
// That would store a heap once for each who shares it, so beyond two, relatives use the pool too.
#pragma once

#include <vector>

#include "runtime/checkpoint/huge_page_repair.h"
#include "runtime/checkpoint/page_pool.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {

class MemoryImage {
 public:
  // In the cut. Parking stacks and repairing huge pages take descriptors, which only a favoured
  // space gets.
  MemoryImage(AddressSpace& space, bool is_favoured);

  // In the space's carrier, before that does anything else. Other carriers may be running.
  void capture(AddressSpace& space, PagePool* pool);
  uint64_t family() const { return family_; }
  bool is_forked() const { return frozen_ != nullptr; }
  uint64_t copied_bytes() const { return layout_.size() + fresh_.parcel.size; }

  // On a background thread. Attaches what was captured, and then lets it go. The destructor may
  // have to wait, so it belongs there too. A forked one uses the pool if it is given.
  void attach_to(volume::Draft& draft, PagePool* pool = nullptr);

 private:
  std::optional<std::vector<AddressRange>> list_pages_if_few() const;
  void attach_frozen(volume::Draft& draft);
  void attach_own(volume::Draft& draft, AddressRange piece, PageMap::Pages pages, bool over_file);
  void attach_pages(volume::Draft& draft, Address start, ByteView pages);

  uint32_t space_;
  std::shared_ptr<ParkedStacks> stacks_;  // What the fork leaves out.
  bool repairs_;
  uint64_t family_;
  Bytes layout_;
  PagePool::NewPages fresh_;

  std::shared_ptr<const RegionsSnapshot> regions_;
  bool has_folded_stacks_ = false;
  AddressSet on_disk_;
  Carrier::Handle frozen_;
  PagePool* pool_of_frozen_ = nullptr;
  std::vector<PooledRun> pooled_;
  std::vector<Address> maybe_dense_;  // Starts of huge pages.
  std::unique_ptr<HugePageRepair> repair_;
};

}  // namespace understudy::runtime
