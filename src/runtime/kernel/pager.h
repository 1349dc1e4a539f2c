// Serves one process's faults in mapped files, and finds what it has stored there.
//
// A page of a shared mapping is protected until the process stores to it. Then it is open: stores
// cost nothing, and when the process's turn ends the page is hashed and protected again. One that
// is soon opened again is hot, and stays open until it has stopped changing. Which pages are open
// differs between replicas, and must not show. Common pages (paged_content.h) are never protected.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>

#include "runtime/carrier/carrier.h"
#include "runtime/carrier/page_faults.h"
#include "runtime/kernel/regions.h"

namespace understudy::runtime {

struct PageFault {
  Address address = 0;
  bool is_store = false;
  bool was_shown = false;
  bool by_server = false;  // Otherwise the runtime made it, and has checked the address.
};

class Pager : public boost::intrusive::list_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit Pager(const Carrier::Handle& carrier) : carrier_(carrier) {}

  bool is_used() const { return faults_.has_value(); }

  // In the carrier, when the host's mapping of a paged region is new, or new to this process.
  void attach(const Region& region);
  // Before the host's mapping of the range ends.
  void detach(AddressRange range);
  // In the carrier, for a paged region.
  void move(Region region, Address to);

  // In the carrier. False if the server is to get SIGBUS.
  bool serve(const Region& region, const PageFault& fault);

  // In the carrier, beside others, and between turns. Spares it the faults for those offsets, which
  // PagedContent::loaded_pages() gave with and without the common ones.
  void show_ahead(const Region& region, const AddressSet& loaded, const AddressSet& uncommon);

  // Before anything that may store to this process's memory.
  void expect_stores() {
    if (!open_.empty() && !is_linked()) enlist();
  }
  // Both find every store made so far. Only the first may be used during a call.
  static void find_stores();
  static void end_turn();

 private:
  struct OpenPage {
    PagedContent* file = nullptr;
    uint64_t offset = 0;
    bool is_hot = false;
    uint32_t idle_turns = 0;
  };

  void enlist();
  void open(const Region& region, Address page, Address limit);
  bool note(Address address, const OpenPage& page) const;
  // Notes the stores in all open pages, and protects those that are not hot, or all.
  void look_at_open_pages(bool closes_all);

  const Carrier::Handle& carrier_;
  std::optional<PageFaults> faults_;
  std::map<Address, OpenPage> open_;
  // The pages that were closed lately, and in the period before.
  boost::unordered_flat_set<Address> closed_, closed_before_;
  uint32_t turns_ = 0;
};

}  // namespace understudy::runtime
