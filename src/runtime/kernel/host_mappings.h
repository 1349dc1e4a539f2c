// Keeps a carrier within vm.max_map_count, as long as its regions are within the logged limit.
//
// The host may hold more mappings than the regions cost, for two reasons. It cannot always merge
// neighbours; such a region is then copied into a new mapping. And before Linux 6.13 every stack
// and every guard page is a mapping; stacks are then *folded*: made inaccessible, so that they
// merge with their guards and with each other, until they are next touched. The server cannot tell.
#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>

#include "runtime/carrier/address_set.h"
#include "runtime/kernel/regions.h"

namespace understudy::runtime {

// All of it is for the carrier that holds the regions.
class HostMappings {
 public:
  // Replaces the part with a new mapping that is writable, and has no pages of its own.
  using Remap = std::function<void(const Region& part)>;

  // Later changes are noticed only when the host seems full, or the logged limits change.
  static void reread_host_limit();
  // How many more the host surely allows a carrier that has so many.
  static uint64_t room_beside(uint64_t mappings);
  // For a frozen copy, which only reads.
  static void make_all_readable();
  // Before a new, inaccessible stack is used.
  static void prepare_for_folding(const Regions& regions, AddressRange stack);

  // Whether the host surely has room for that many more.
  bool has_room(uint64_t more) const;
  void expect_more(uint64_t more) { at_most_ += more; }
  // The host must hold just what the regions say.
  void make_room(const Regions& regions, const AddressSet& on_disk, const Remap& remap);

  bool has_folded() const { return !folded_.empty(); }
  bool is_folded(AddressRange range) const;
  // The runtime is about to touch the region, so it is not folded in the same call.
  void keep_open(const Region& region);
  void unfold(const Region& region);
  // The range is about to get another protection, or to be unmapped.
  void forget(AddressRange range);

 private:
  // More than one call holds views of at a time.
  static constexpr size_t kKeptOpen = 1100;

  void fold(const Regions& regions, uint64_t stacks);
  void merge_fragments(const Regions& regions, const AddressSet& on_disk, uint64_t seams,
                       const Remap& remap);

  uint64_t at_most_ = 0;  // Of the server's memory.
  AddressSet folded_;
  boost::circular_buffer_space_optimized<AddressRange> kept_open_{kKeptOpen};
  Address next_to_fold_ = 0;
};

}  // namespace understudy::runtime
