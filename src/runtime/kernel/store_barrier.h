// Has one process thaw frozen shared memory before it stores there. The server cannot tell.
//
// A *view* is a mapping of shared memory. A cut *closes* the writable ones: the host has them
// read-only. A store then opens as much around it as is no longer frozen. Memory that has been
// executable is thawed whole instead, since live_code.h has its own use for the host's protection.
#pragma once

#include "runtime/carrier/address_set.h"
#include "runtime/kernel/regions.h"

namespace understudy::runtime {

class StoreBarrier {
 public:
  explicit StoreBarrier(const Regions& regions) : regions_(regions) {}
  void inherit(const StoreBarrier& parent);

  // All the rest is for the carrier that holds the regions. This comes first after a cut.
  void close_views();
  bool is_closed(const Region& region, AddressRange part) const {
    return region.is_view() && (region.protection & PROT_WRITE) &&
           intersects(closed_, interval_of(part));
  }
  // It may add two to the host's mappings.
  void open(const Region& view, AddressRange part);
  // Keeps those few. What the runtime has checked for a store may be closed again.
  void limit_openings();
  // Gives the host's mapping the region's own protection, before it moves.
  void lift(const Region& region);
  // After the region is new or has changed.
  void cover(const Region& region);

 private:
  void close(const Region& part);

  const Regions& regions_;
  AddressSet closed_;  // It may still have addresses that are no longer of a view.
  AddressSet opened_;  // The short runs.
};

}  // namespace understudy::runtime
