// The places at which the runtime has turned a process's code into a jump to a *trampoline*: see
// memory/patch.h and memory/counting.h. Its AddressSpace undoes a patch before anything changes the
// mapping of either.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <span>
#include <vector>

#include "runtime/carrier/layout.h"
#include "runtime/kernel/object.h"

namespace understudy::runtime {

struct Patch {
  using Code = boost::container::static_vector<uint8_t, 8>;

  // Where a thread may stand in the trampoline, and where it would stand without the patch.
  struct Place {
    uint8_t in_trampoline = 0;
    uint8_t in_site = 0;
  };

  bool counts() const { return file != 0; }
  AddressRange changed() const { return {site, site + written.size()}; }
  std::optional<Address> where_it_stood(Address address) const {
    const auto place = std::ranges::find(places, address - trampoline, &Place::in_trampoline);
    return place == places.end() ? std::nullopt : std::optional(site + place->in_site);
  }

  Address site = 0;
  Code original;
  Code written;
  Address trampoline = 0;
  AddressRange home;  // The trampoline's pages. They are mapped while any patch has them.
  boost::container::static_vector<Place, 6> places;  // In order.
  uint64_t file = 0;                                 // As in its CountingPoint, if it is for one.
};

// Relatives share one until they differ, since a crowd's members each have a hundred.
class Patches : public Saved<Patches, Object> {
 public:
  static constexpr std::string_view kKind = "patches";

  Patches() = default;
  explicit Patches(std::vector<Patch> patches) : all(std::move(patches)) {}

  void fields(auto& archive) { archive(all); }

  std::vector<Patch> all;
};

// Is given each page whose protection on the host a patch or its undoing has reset.
inline void (*note_rewritten_page)(Address page) = [](Address) {};

}  // namespace understudy::runtime
