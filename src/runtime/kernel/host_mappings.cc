#include "runtime/kernel/host_mappings.h"

#include <algorithm>
#include <charconv>

#include "base/files.h"
#include "runtime/carrier/host_memory.h"
#include "runtime/carrier/page_map.h"
#include "runtime/channel/host_limits.h"
#include "runtime/host/failure.h"

namespace understudy::runtime {
namespace {

// The runtime's own, and those that a change needs only while it is being made.
constexpr uint64_t kOwnMappings = 512;
// What make_room() frees beyond that. The rest of the reserve is for the stacks that are kept open.
constexpr uint64_t kLeastRoom = kReservedMappings / 2;

uint64_t host_limit = 0;

struct HostMapping {
  AddressRange range;
  bool readable = false;
};

// Those that hold the server's memory, in order.
std::vector<HostMapping> list_host_mappings() {
  const Bytes listing = read_file("/proc/self/maps");
  std::vector<HostMapping> mappings;
  for (std::string_view rest = text_of(listing); !rest.empty();
       rest.remove_prefix(rest.find('\n') + 1)) {
    AddressRange range;
    const char* dash = std::from_chars(rest.begin(), rest.end(), range.start, 16).ptr;
    const char* space = std::from_chars(dash + 1, rest.end(), range.end, 16).ptr;
    if (range.start < kGuestEnd) mappings.push_back({range, space[1] == 'r'});
  }
  return mappings;
}

// What the host could hold as one mapping: a region, or a run of folded ones.
struct Unit {
  AddressRange range;
  int protection = PROT_NONE;
  uint64_t seams = 0;  // Where the host has it split.
};

uint64_t count_seams(const std::vector<HostMapping>& mappings, AddressRange range) {
  const auto start_of = [](const HostMapping& mapping) { return mapping.range.start; };
  return std::ranges::lower_bound(mappings, range.end, {}, start_of) -
         std::ranges::upper_bound(mappings, range.start, {}, start_of);
}

// The shortest stretch of the unit that has so many seams, which must be fewer than it has.
AddressRange densest_part(const std::vector<HostMapping>& mappings, const Unit& unit,
                          uint64_t seams) {
  const auto end_of = [](const HostMapping& mapping) { return mapping.range.end; };
  const auto first = std::ranges::upper_bound(mappings, unit.range.start, {}, end_of);
  AddressRange best = unit.range;
  for (auto low = first; static_cast<uint64_t>(low - first) + seams <= unit.seams; ++low) {
    const AddressRange part{std::max(low->range.start, unit.range.start),
                            std::min(low[static_cast<ptrdiff_t>(seams)].range.end, unit.range.end)};
    if (part.size() < best.size()) best = part;
  }
  return best;
}

// A piece at a time, each of which merges with the one before.
void copy_to_new_mapping(const Region& region, const PageMap& page_map,
                         const HostMappings::Remap& remap) {
  if (region.untouched) return remap(region);
  for (AddressRange piece{0, region.range.start}; (piece.start = piece.end) < region.range.end;) {
    piece.end = std::min(region.range.end, (piece.start & -kHugePageSize) + kHugePageSize);
    const PageMap::Pages own = page_map.own_pages(piece);
    if (own.any()) protect_on_host(piece, PROT_READ);
    std::vector<std::pair<Address, Bytes>> runs;
    for_each_run(own, piece.start, [&](AddressRange run) {
      runs.emplace_back(run.start, Bytes(pointer_to(run.start), pointer_to(run.end)));
    });
    remap(region.part(piece));
    for (const auto& [start, bytes] : runs) std::ranges::copy(bytes, pointer_to(start));
  }
}

}  // namespace

void HostMappings::reread_host_limit() {
  host_limit = std::stoull(std::string(text_of(read_file("/proc/sys/vm/max_map_count"))));
}

uint64_t HostMappings::room_beside(uint64_t mappings) {
  reread_host_limit();
  return host_limit - std::min(host_limit, mappings + kLeastRoom);
}

void HostMappings::make_all_readable() {
  for (const HostMapping& mapping : list_host_mappings()) {
    if (!mapping.readable) protect_on_host(mapping.range, PROT_READ);
  }
}

// Linux merges only mappings that record their pages in the same place, which each chooses when it
// is first touched. A new stack is split from the guard above it, and so inherits that one's.
void HostMappings::prepare_for_folding(const Regions& regions, AddressRange stack) {
  if (const Region* above = regions.find(stack.end); above && above->may_fold()) return;
  protect_on_host(stack, PROT_READ | PROT_WRITE);
  *static_cast<volatile uint8_t*>(pointer_to(stack.end - 1)) = 0;
  madvise(pointer_to(stack.end - kPageSize), kPageSize, MADV_DONTNEED);
  protect_on_host(stack, PROT_NONE);
}

bool HostMappings::has_room(uint64_t more) const {
  return at_most_ + more + kOwnMappings <= host_limit;
}

// Listing the mappings takes as long as folding thousands of stacks, so it is done once if
// possible.
void HostMappings::make_room(const Regions& regions, const AddressSet& on_disk,
                             const Remap& remap) {
  reread_host_limit();
  const uint64_t wanted = host_limit - std::min(host_limit, kOwnMappings + kLeastRoom);
  const bool crowded = regions.all().size() > wanted;
  const auto fits = [&] { return (at_most_ = list_host_mappings().size()) <= wanted; };
  if (!(crowded && has_folded()) && fits()) return;
  for (const uint64_t stacks : {crowded ? kLeastRoom : 0, UINT64_MAX}) {
    fold(regions, stacks);
    if (stacks != 0 && fits()) return;
    merge_fragments(regions, on_disk, at_most_ - wanted + kLeastRoom, remap);
    if (fits()) return;
  }
  if (has_room(kOwnMappings)) return;
  throw LocalFailure(Failed::Cause::kCrashed,
                     fmt::format("the server holds more mappings than this machine allows: raise "
                                 "sysctl vm.max_map_count from {} to what the others have",
                                 host_limit));
}

bool HostMappings::is_folded(AddressRange range) const {
  return has_folded() && intersects(folded_, interval_of(range));
}

void HostMappings::keep_open(const Region& region) {
  if (kept_open_.empty() || kept_open_.back().start != region.range.start ||
      kept_open_.back().end != region.range.end) {
    kept_open_.push_back(region.range);
  }
}

void HostMappings::unfold(const Region& region) {
  protect_on_host(region.range, region.protection);
  forget(region.range);
}

void HostMappings::forget(AddressRange range) {
  if (has_folded()) folded_ -= interval_of(range);
}

// It goes round the address space, so the stacks that it takes have been open the longest.
void HostMappings::fold(const Regions& regions, uint64_t stacks) {
  AddressSet kept;
  for (const AddressRange range : kept_open_) kept += interval_of(range);
  AddressSet chosen;
  const Regions::Map& all = regions.all();
  auto at = all.lower_bound(next_to_fold_);
  for (size_t left = all.size(); left > 0 && stacks > 0; --left, ++at) {
    if (at == all.end()) at = all.begin();
    const Region& region = at->second;
    const auto interval = interval_of(region.range);
    next_to_fold_ = region.range.end;
    if (!region.may_fold() || intersects(kept, interval)) continue;
    if (region.protection != PROT_NONE && !contains(folded_, interval)) --stacks;
    chosen += interval;
  }
  for (const auto& run : chosen) protect_on_host({run.lower(), run.upper()}, PROT_NONE);
  folded_ += chosen;
}

// The server waits, so it removes only that many seams, and first those that cost least to copy.
void HostMappings::merge_fragments(const Regions& regions, const AddressSet& on_disk,
                                   uint64_t seams, const Remap& remap) {
  const std::vector<HostMapping> mappings = list_host_mappings();
  std::vector<Unit> units;
  for (const auto& run : folded_) units.push_back({{run.lower(), run.upper()}});
  for (const auto& [start, region] : regions.all()) {
    if (!region.shared && !is_folded(region.range)) {
      units.push_back({region.range, region.protection});
    }
  }
  for (Unit& unit : units) unit.seams = count_seams(mappings, unit.range);
  std::erase_if(units, [](const Unit& unit) { return unit.seams == 0; });
  std::ranges::sort(units, {}, [](const Unit& unit) { return unit.range.size() / unit.seams; });

  const PageMap page_map(on_disk);
  for (const Unit& unit : units) {
    const AddressRange range =
        unit.seams <= seams ? unit.range : densest_part(mappings, unit, seams);
    for (const Region& part : regions.within(range)) copy_to_new_mapping(part, page_map, remap);
    protect_on_host(range, unit.protection);
    if (unit.seams >= seams) return;
    seams -= unit.seams;
  }
}

}  // namespace understudy::runtime
