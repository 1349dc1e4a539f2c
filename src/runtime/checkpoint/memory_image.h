// The private pages of one address space, as a checkpoint's attachment whose offsets are addresses.
#pragma once

#include <vector>

#include "runtime/checkpoint/huge_page_repair.h"
#include "runtime/kernel/address_space.h"
#include "volume/volume.h"

namespace understudy::runtime {

class MemoryImage {
 public:
  // The space is frozen by a fork: at once if it is the caller's, and otherwise just before it is
  // next used or attached. So the server's other processes do not lengthen the cut.
  // Parking stacks and repairing huge pages take descriptors, which only a favoured space gets.
  MemoryImage(AddressSpace& space, bool is_favoured);

  // On a background thread. Attaches the frozen pages, and then lets them go. The
  // destructor may have to wait, so it belongs there too.
  void attach_to(volume::Draft& draft);

 private:
  void attach_frozen(volume::Draft& draft);
  void attach_own(volume::Draft& draft, AddressRange piece, PageMap::Pages pages, bool over_file);

  Carrier& carrier_;
  volume::AttachmentId id_;
  std::shared_ptr<const RegionsSnapshot> regions_;
  std::shared_ptr<ParkedStacks> stacks_;  // What the fork leaves out.
  bool has_folded_stacks_;
  AddressSet on_disk_;
  Carrier::Handle frozen_;
  std::vector<Address> maybe_dense_;  // Starts of huge pages.
  std::optional<HugePageRepair> repair_;
};

}  // namespace understudy::runtime
