#include "runtime/kernel/regions.h"

#include <algorithm>

namespace understudy::runtime {
namespace {

bool continues(const Region& low, const Region& high) {
  return low.range.end == high.range.start && low.protection == high.protection &&
         low.kind == high.kind && low.on_fork == high.on_fork && low.shared == high.shared &&
         low.may_write == high.may_write && low.untouched == high.untouched &&
         low.locked == high.locked && low.content == high.content && low.file == high.file &&
         (!low.content || low.offset + low.range.size() == high.offset);
}

bool are_joined(const Region& low, const Region& high) {
  return low.range.end == high.range.start && low.may_fold() && high.may_fold();
}

bool is_stack_or_guard(const Region& region) {
  if (region.kind != Region::kStack || region.shared || region.content) return false;
  return region.untouched ? region.range.size() <= kLargestGuard
                          : region.protection == (PROT_READ | PROT_WRITE);
}

void add_if_long(std::vector<AddressRange>& spans, AddressRange run) {
  if (run.size() < kShortestStackSpan) return;
  spans.push_back({(run.start + kHugePageSize - 1) & -kHugePageSize, run.end & -kHugePageSize});
}

}  // namespace

Region Region::part(AddressRange within) const {
  Region part = *this;
  part.range = {std::max(range.start, within.start), std::min(range.end, within.end)};
  if (content) part.offset += part.range.start - range.start;
  return part;
}

Regions::Map::const_iterator Regions::first_ending_after(Address address) const {
  const auto next = regions_.upper_bound(address);
  if (next == regions_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->second.range.end > address ? previous : next;
}

const Region* Regions::find(Address address) const {
  const auto found = first_ending_after(address);
  return found != regions_.end() && found->first <= address ? &found->second : nullptr;
}

std::vector<Region> Regions::within(AddressRange range) const {
  std::vector<Region> parts;
  if (range.size() == 0) return parts;
  for (auto at = first_ending_after(range.start); at != regions_.end() && at->first < range.end;
       ++at) {
    parts.push_back(at->second.part(range));
  }
  return parts;
}

bool Regions::is_free(AddressRange range) const {
  const auto next = first_ending_after(range.start);
  return next == regions_.end() || next->first >= range.end;
}

bool Regions::covers(AddressRange range) const {
  for (auto at = first_ending_after(range.start); range.start < range.end; ++at) {
    if (at == regions_.end() || at->first > range.start) return false;
    range.start = at->second.range.end;
  }
  return true;
}

std::optional<Address> Regions::find_gap(uint64_t size) const {
  const auto gap = gaps_.lower_bound({size, 0});
  if (gap == gaps_.end()) return {};
  return gap->second + gap->first - size;
}

std::optional<Address> Regions::find_gap_below(Address address, uint64_t size,
                                               uint64_t reach) const {
  for (auto next = first_ending_after(address);; --next) {
    const AddressRange gap = gap_before(next);
    if (gap.end + reach < address + size) return {};
    if (gap.size() >= size) return gap.end - size;
    if (next == regions_.begin()) return {};
  }
}

AddressRange Regions::gap_before(Map::const_iterator next) const {
  return {next == regions_.begin() ? kGuestStart : std::prev(next)->second.range.end,
          next == regions_.end() ? kGuestEnd : next->first};
}

AddressRange Regions::clamp_to_mappings(AddressRange range) const {
  return {std::clamp(range.start, kMappingsStart, ceiling_),
          std::clamp(range.end, kMappingsStart, ceiling_)};
}

void Regions::add_gap(AddressRange gap) {
  gap = clamp_to_mappings(gap);
  if (gap.size() != 0) gaps_.emplace(gap.size(), gap.start);
}

void Regions::remove_gap(AddressRange gap) {
  gap = clamp_to_mappings(gap);
  gaps_.erase({gap.size(), gap.start});
}

void Regions::count(Map::const_iterator position, int64_t sign) {
  const Region& region = position->second;
  const uint64_t bytes = sign * region.range.size();
  mapped_bytes_ += bytes;
  if (region.is_charged()) charged_bytes_ += bytes;
  if (region.is_data()) data_bytes_ += bytes;
  if (region.locked) locked_bytes_ += bytes;
  const auto next = std::next(position);
  if (next != regions_.end() && are_joined(region, next->second)) joints_ += sign;
  if (position != regions_.begin() && are_joined(std::prev(position)->second, region)) {
    joints_ += sign;
  }
  snapshot_.reset();
}

// Near the limit, the change is tried on a copy of what it concerns.
bool Regions::has_room_to_replace(AddressRange range, const Region* region, uint64_t limit) const {
  constexpr uint64_t kMostGrowth = 3;
  if (mapping_cost() + kMostGrowth <= limit) return true;
  Regions trial;
  for (auto at = first_ending_after(range.start - 1);
       at != regions_.end() && at->first <= range.end; ++at) {
    trial.insert(at->second);
  }
  const uint64_t before = trial.cost_in_thirds();
  region ? trial.put(*region) : trial.remove(range);
  const uint64_t after = trial.cost_in_thirds();
  return after <= before || cost_in_thirds() + (after - before) <= 3 * limit;
}

void Regions::insert(Region region) {
  const AddressRange range = region.range;
  const auto next = regions_.lower_bound(range.start);
  const AddressRange gap = gap_before(next);
  remove_gap(gap);
  add_gap({gap.start, range.start});
  add_gap({range.end, gap.end});
  count(regions_.emplace_hint(next, range.start, std::move(region)), 1);
}

Region Regions::extract(Map::const_iterator position) {
  const auto next = std::next(position);
  remove_gap(gap_before(position));
  remove_gap(gap_before(next));
  count(position, -1);
  Region region = std::move(regions_.extract(position).mapped());
  add_gap(gap_before(next));
  return region;
}

void Regions::remove(AddressRange range) {
  while (!is_free(range)) {
    const Region old = extract(first_ending_after(range.start));
    if (old.range.start < range.start) insert(old.part({0, range.start}));
    if (old.range.end > range.end) insert(old.part({range.end, kGuestEnd}));
  }
}

void Regions::put(Region region) {
  remove(region.range);
  const auto next = regions_.find(region.range.end);
  if (next != regions_.end() && continues(region, next->second)) {
    region.range.end = extract(next).range.end;
  }
  const auto previous = first_ending_after(region.range.start - 1);
  if (previous != regions_.end() && continues(previous->second, region)) {
    const Address end = region.range.end;
    region = extract(previous);
    region.range.end = end;
  }
  insert(std::move(region));
}

const std::shared_ptr<const RegionsSnapshot>& Regions::snapshot() const {
  if (snapshot_) return snapshot_;
  RegionsSnapshot made;
  constexpr size_t kUsualEncoding = 32;
  made.encoded.reserve(regions_.size() * kUsualEncoding);
  made.private_memory.reserve(regions_.size());
  Writer writer(made.encoded);
  writer(ceiling_);
  AddressRange stacks;
  for (const auto& [start, region] : regions_) {
    writer(region);
    if (is_stack_or_guard(region)) {
      if (start != stacks.end) add_if_long(made.stack_spans, std::exchange(stacks, region.range));
      stacks.end = region.range.end;
    }
    if (region.is_view()) made.views.push_back(region.range);
    if (region.shared || region.untouched) continue;
    made.private_memory.push_back(
        {region.range, static_cast<bool>(region.content), region.protection != PROT_NONE});
  }
  add_if_long(made.stack_spans, stacks);
  return snapshot_ = std::make_shared<const RegionsSnapshot>(std::move(made));
}

void Regions::load(ByteView encoded) {
  remove_gap(gap_before(regions_.end()));
  Reader list(encoded);
  list(ceiling_);
  if (ceiling_ < kMappingsStart) throw DecodeError("there is no place for mappings");
  while (!list.empty()) {
    auto region = list.read<Region>();
    const AddressRange range = region.range;
    const Address last_end = gap_before(regions_.end()).start;
    if (range.start < last_end || range.start >= range.end ||
        !is_guest_range(range.start, range.size())) {
      throw DecodeError("a mapping at {:#x} is out of place", range.start);
    }
    add_gap({last_end, range.start});
    count(regions_.emplace_hint(regions_.end(), range.start, std::move(region)), 1);
  }
  add_gap(gap_before(regions_.end()));
}

}  // namespace understudy::runtime
