// Code that can change with no call: it is writable too, or shared with a mapping that is.
//
// On the host each of its pages can be run or written, but not both. So a fault comes between a
// change and the next run, and memory/stepping.h can search the page then. The server cannot tell.
#pragma once

#include "runtime/carrier/address_set.h"
#include "runtime/kernel/regions.h"

namespace understudy::runtime {

// All of it is for the carrier that holds the regions.
class LiveCode {
 public:
  explicit LiveCode(const Regions& regions) : regions_(regions) {}
  void inherit(const LiveCode& parent) { sealed_ = parent.sealed_; }

  bool is_used() const { return !sealed_.empty(); }
  bool is_sealed(Address page) const { return contains(sealed_, page); }
  void let_run(Address page);
  // Undoes that wherever the range would change code.
  void let_store(AddressRange range);
  // The range is about to be mapped afresh, or to get another protection.
  void forget(AddressRange range) {
    if (is_used()) sealed_ -= interval_of(range);
  }
  // A shared mapping has just become writable.
  void forbid_running(const Content& content) const;
  // Whether a store to the one page changes the other.
  bool are_same_page(Address one, Address other) const;

 private:
  // With each shared mapping of the page that has that protection, and the page's address there.
  void for_each_view(Address page, int protection, const auto& visit) const;

  const Regions& regions_;
  AddressSet sealed_;  // Every page that let_run() has changed.
};

}  // namespace understudy::runtime
