// Code that can change with no call of the process that runs it: it is writable too, or a file's,
// or shared with a mapping that is writable in any process.
//
// On the host each of its pages can be run or written, but not both. So a fault comes between a
// change and the next run, and memory/stepping.h can search the page then. The server cannot tell.
//
// Only one process runs at a time. So one that starts to run a page of some content, or changes
// one that runs, merely notes that, and each of the others catches up before it goes on.
#pragma once

#include "runtime/carrier/address_set.h"
#include "runtime/kernel/regions.h"
#include "runtime/kernel/store_barrier.h"

namespace understudy::runtime {

// All of it is for the carrier that holds the regions.
class LiveCode {
 public:
  LiveCode(const Regions& regions, StoreBarrier& barrier) : regions_(regions), barrier_(barrier) {}
  void inherit(const LiveCode& parent) {
    sealed_ = parent.sealed_;
    changes_seen_ = parent.changes_seen_;
  }

  // From any carrier. Those offsets are about to change, so they must be searched again.
  static void stop_running(Content& content, AddressRange offsets);

  bool is_used() const { return !sealed_.empty() || is_behind(); }
  bool is_behind() const { return changes_seen_ != changes_made_; }
  void catch_up();

  bool is_sealed(Address page) const { return contains(sealed_, page); }
  void let_run(Address page);
  // Undoes that wherever the range would change code.
  void let_store(AddressRange range);
  // The range is about to be mapped afresh, or to get another protection.
  void forget(AddressRange range) {
    if (!sealed_.empty()) sealed_ -= interval_of(range);
  }
  // Whether a store to the one page changes the other.
  bool are_same_page(Address one, Address other) const;

 private:
  static void note_change(const Content& content, AddressRange offsets);
  void follow_changes();
  void follow_change(const Region& part);
  void unseal(AddressRange range);

  static inline uint64_t changes_made_ = 0;

  const Regions& regions_;
  StoreBarrier& barrier_;
  AddressSet sealed_;  // Every page that the host keeps from being written for the sake of code.
  uint64_t changes_seen_ = 0;
};

}  // namespace understudy::runtime
