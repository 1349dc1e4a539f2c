#include "runtime/memory/patch.h"

#include <algorithm>
#include <bitset>
#include <optional>

#include "runtime/kernel/address_space.h"
#include "runtime/memory/allowance.h"
#include "runtime/memory/trampolines.h"

namespace understudy::runtime {
namespace {

constexpr uint8_t kMoveToEax = 0xb8;
constexpr uint8_t kCompareWithEax = 0x3d;
constexpr uint8_t kWidePrefix = 0x48;
constexpr uint8_t kNarrowPrefix = 0x66;
constexpr uint8_t kNop = 0x90;
constexpr size_t kCallSize = 2;

constexpr size_t kSlotSize = 32;
constexpr size_t kEnterSize = 15;
constexpr size_t kAreaSize = 128 * kKiB;
constexpr uint64_t kReach = 2 * kGiB - 2 * kAreaSize;

// Calls share their trampolines' pages.
std::optional<AddressRange> area_near(AddressSpace& space, Address site) {
  for (const Patch& patch : space.patches()) {
    const Address area = patch.home.start;
    if (!patch.counts() && std::max(area, site) - std::min(area, site) < kReach) return patch.home;
  }
  const std::optional<Address> start = space.regions().find_gap_below(site, kAreaSize, kReach);
  if (!start) return {};
  const AddressRange area{*start, *start + kAreaSize};
  return has_mappings_for(space, trampolines_at(area)) ? std::optional(area) : std::nullopt;
}

struct Slot {
  Address start = 0;
  AddressRange area;
};

std::optional<Slot> free_slot(AddressSpace& space, Address site, const auto& fits) {
  const std::optional<AddressRange> area = area_near(space, site);
  if (!area) return {};
  std::bitset<kAreaSize / kSlotSize> taken;
  for (const Patch& patch : space.patches()) {
    if (patch.home.start == area->start) taken.set((patch.trampoline - area->start) / kSlotSize);
  }
  for (size_t slot = 0; slot < taken.size(); ++slot) {
    const Address start = area->start + slot * kSlotSize;
    if (fits(start) && !taken[slot]) return Slot{start, *area};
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
  if (size == 0 || !may_patch(space, {site - size, site})) return false;
  const std::optional<Slot> slot = free_slot(space, site, [](Address) { return true; });
  if (!slot) return false;
  Detour detour(site - size, slot->start);
  detour.body.add({kMoveToEax});
  detour.body.copy(site - sizeof(int32_t), sizeof(int32_t));
  detour.body.enter_runtime(site + kCallSize);
  if (size > kJumpSize) detour.entry.add({kNop});
  detour.entry.jump(slot->start);
  detour.install(space, slot->area);
  return true;
}

// Returns where the call now returns to.
Address patch_compare(AddressSpace& space, Address site) {
  const Address compare = site + kCallSize;
  const size_t prefix = *pointer_to(compare) == kWidePrefix ? 1 : 0;
  if (*pointer_to(compare + prefix) != kCompareWithEax) return compare;
  if (*pointer_to(site - 1) == kNarrowPrefix) return compare;  // It may be the call's own.
  const size_t compare_size = prefix + 1 + sizeof(int32_t);
  const Address end = compare + compare_size;
  if (!may_patch(space, {site, end})) return compare;
  const std::optional<Slot> slot = free_slot(space, site, [site](Address slot) {
    return static_cast<uint8_t>((slot - (site + kJumpSize)) >> 8) == kInt3;
  });
  if (!slot) return compare;
  Detour detour(site, slot->start);
  detour.body.enter_runtime(slot->start + kEnterSize);
  detour.mark_place(compare);
  detour.body.copy(compare, compare_size);
  detour.mark_place(end);
  detour.body.jump(end);
  detour.entry.jump(slot->start);
  detour.entry.fill_to(end - site);
  detour.install(space, slot->area);
  return slot->start + kEnterSize;
}

// Either shape lies within the margins. A jump to the call itself traps in spite of the first.
bool may_have_a_shape(AddressSpace& space, Address site) {
  constexpr size_t kMargin = 8;
  const Region* region = space.regions().find(site);
  return region && region->content && !region->shared && !region->is_writable_code() &&
         site >= region->range.start + kMargin && site + kMargin <= region->range.end &&
         space.allows(site, kMargin, PROT_EXEC) && !space.is_patched({site - 1, site});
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
  if (!may_have_a_shape(space, site)) return;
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
    if (!may_have_a_shape(space, site) || describe(space, site, seen.number) != seen) continue;
    if (!patch_move(space, site, seen.number)) patch_compare(space, site);
  }
}

bool leave_patch(AddressSpace& space, GeneralRegisters& registers, Address trap) {
  for (const Patch& patch : space.patches()) {
    const uint64_t offset = trap - patch.site;
    if (offset >= patch.written.size()) continue;
    const auto place = std::ranges::find(patch.places, offset, &Patch::Place::in_site);
    if (place == patch.places.end() || !space.is_in_place(patch)) continue;
    registers.rip = patch.trampoline + place->in_trampoline;
    return true;
  }
  return false;
}

Address unpatched_address(const AddressSpace& space, Address address) {
  for (const Patch& patch : space.patches()) {
    if (const std::optional<Address> original = patch.where_it_stood(address)) return *original;
  }
  return address;
}

}  // namespace understudy::runtime
