#include "runtime/memory/patch.h"

#include <algorithm>
#include <optional>

#include "runtime/kernel/address_space.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/counting.h"
#include "runtime/memory/trampolines.h"

namespace understudy::runtime {
namespace {

constexpr uint8_t kMoveToEax = 0xb8;
constexpr uint8_t kCompareWithEax = 0x3d;
constexpr uint8_t kWidePrefix = 0x48;
constexpr uint8_t kNarrowPrefix = 0x66;
constexpr uint8_t kNop = 0x90;
constexpr size_t kCallSize = 2;

// A trampoline of the second shape is [enter the runtime][cmp][jump back] and ends with the
// distance to its site.
constexpr size_t kSlotSize = 32;
constexpr size_t kEnterSize = 15;
constexpr size_t kSiteOffset = kSlotSize - sizeof(int32_t);
constexpr size_t kAreaSize = 128 * kKiB;
constexpr uint64_t kReach = 2 * kGiB - 2 * kAreaSize;

std::optional<Address> area_near(AddressSpace& space, Address site) {
  for (const Address area : space.trampoline_areas) {
    const bool near = std::max(area, site) - std::min(area, site) < kReach;
    if (near && space.allows(area, kAreaSize, PROT_EXEC) && in_trampolines(space, area))
      return area;
  }
  const std::optional<Address> area = space.regions().find_gap_below(site, kAreaSize, kReach);
  if (!area) return {};
  const Region region{.range = {*area, *area + kAreaSize},
                      .protection = PROT_READ | PROT_EXEC,
                      .kind = Region::kTrampolines};
  if (!has_mappings_for(space, region)) return {};
  space.map(region);
  space.trampoline_areas.push_back(*area);
  return area;
}

template <class Fits>
std::optional<Address> free_slot(AddressSpace& space, Address site, Fits fits) {
  const std::optional<Address> area = area_near(space, site);
  if (!area) return {};
  for (Address slot = *area; slot < *area + kAreaSize; slot += kSlotSize) {
    if (fits(slot) && *pointer_to(slot) == 0) return slot;
  }
  return {};
}

// The size of the mov that puts the number into %eax just before the site, or zero. It leaves out
// the long form's prefix. Other instructions end in the same bytes, so those alone prove nothing.
size_t size_of_move(const Region& region, Address site, uint64_t number) {
  constexpr std::array<uint8_t, 3> kMoveToRax{kWidePrefix, 0xc7, 0xc0};
  if (!std::ranges::binary_search(region.content->calls_after_moves, region.offset_of(site))) {
    return 0;
  }
  const Address operand = site - sizeof(int32_t);
  if (static_cast<uint32_t>(int32_at(operand)) != number || number > INT32_MAX) return 0;
  if (*pointer_to(operand - 1) == kMoveToEax) return kJumpSize;
  const bool is_long =
      std::equal(kMoveToRax.begin(), kMoveToRax.end(), pointer_to(operand - kMoveToRax.size()));
  return is_long ? kJumpSize + 1 : 0;
}

bool patch_move(AddressSpace& space, Address site, uint64_t number) {
  const size_t size = size_of_move(*space.regions().find(site), site, number);
  if (size == 0) return false;
  const std::optional<Address> slot = free_slot(space, site, [](Address) { return true; });
  if (!slot) return false;
  Code trampoline(*slot);
  trampoline.add({kMoveToEax});
  trampoline.copy(site - sizeof(int32_t), sizeof(int32_t));
  trampoline.enter_runtime(site + kCallSize);
  trampoline.install(space);
  Code patch(site - size);
  if (size > kJumpSize) patch.add({kNop});
  patch.jump(*slot);
  patch.install(space);
  return true;
}

// Returns where the call now returns to.
Address patch_compare(AddressSpace& space, Address site) {
  const Address compare = site + kCallSize;
  const size_t prefix = *pointer_to(compare) == kWidePrefix ? 1 : 0;
  if (*pointer_to(compare + prefix) != kCompareWithEax) return compare;
  if (*pointer_to(site - 1) == kNarrowPrefix) return compare;  // It may be the call's own.
  const size_t compare_size = prefix + 1 + sizeof(int32_t);
  const std::optional<Address> slot = free_slot(space, site, [site](Address slot) {
    return static_cast<uint8_t>((slot - (site + kJumpSize)) >> 8) == kInt3;
  });
  if (!slot) return compare;
  Code trampoline(*slot);
  trampoline.enter_runtime(*slot + kEnterSize);
  trampoline.copy(compare, compare_size);
  trampoline.jump(compare + compare_size);
  trampoline.fill_to(kSiteOffset);
  trampoline.distance_to(site);
  trampoline.install(space);
  Code patch(site);
  patch.jump(*slot);
  patch.fill_to(kCallSize + compare_size);
  patch.install(space);
  return *slot + kEnterSize;
}

bool is_fixed_code(AddressSpace& space, Address site) {
  constexpr size_t kMargin = 8;
  const Region* region = space.regions().find(site);
  return region && holds_fixed_code(*region) && site >= region->range.start + kMargin &&
         site + kMargin <= region->range.end && space.allows(site, kMargin, PROT_EXEC);
}

bool may_patch(AddressSpace& space, Address site) {
  return is_fixed_code(space, site) && !trampoline_from(space, site - kJumpSize);
}

Family::CallSite describe(AddressSpace& space, Address site, uint64_t number) {
  const Region& region = *space.regions().find(site);
  uint64_t last_bytes = 0;
  std::memcpy(&last_bytes, pointer_to(site + kCallSize - sizeof last_bytes), sizeof last_bytes);
  return {region.content->id(), region.offset_of(site), last_bytes, number};
}

}  // namespace

void patch_call_site(AddressSpace& space, GeneralRegisters& registers) {
  const Address site = registers.rip - kCallSize;
  if (!may_patch(space, site)) return;
  if (Family* family = space.family()) {
    family->trapped_sites[site] = describe(space, site, registers.rax);
  }
  // A patch costs twenty traps, and each new process makes many calls only once.
  if (space.trapped_sites.insert(site).second) return;
  if (!patch_move(space, site, registers.rax)) registers.rip = patch_compare(space, site);
}

void patch_for_children(AddressSpace& space) {
  if (!space.family()) return;
  for (const auto& [site, seen] : std::exchange(space.family()->trapped_sites, {})) {
    if (!may_patch(space, site) || describe(space, site, seen.number) != seen) continue;
    if (!patch_move(space, site, seen.number)) patch_compare(space, site);
  }
}

bool leave_patch(AddressSpace& space, GeneralRegisters& registers) {
  const std::optional<Address> slot = trampoline_from(space, registers.rip - 1 - kCallSize);
  if (slot) registers.rip = *slot + kEnterSize;
  return slot.has_value();
}

Address unpatched_address(AddressSpace& space, Address address) {
  if (!in_trampolines(space, address)) return address;
  if (const std::optional<Address> original = where_it_stood(space, address)) return *original;
  if (address % kSlotSize != kEnterSize) return address;
  const Address slot = address - kEnterSize;
  return slot + kSlotSize + int32_at(slot + kSiteOffset) + kCallSize;
}

}  // namespace understudy::runtime
