#include "runtime/fs/warm_set.h"

#include <bit>
#include <utility>

namespace understudy::runtime::fs {
namespace {

void move_to_front(auto& set, size_t way) {
  for (; way > 0; --way) std::swap(set[way], set[way - 1]);
}

}  // namespace

template <class Visit>
void WarmSet::for_each_group(const Portion& portion, Visit visit) {
  for (uint64_t unit = portion.first; unit < portion.end();) {
    const uint64_t count = std::min(portion.end() - unit, kUnits - unit % kUnits);
    visit(Slot{.object = portion.object,
               .units = ((uint64_t{1} << count) - 1) << (unit % kUnits),
               .group = unit / kUnits,
               .kind = static_cast<uint64_t>(portion.kind)});
    unit += count;
  }
}

template <class Find>
Portion WarmSet::cold_part(const Portion& portion, Find find) {
  Portion cold{portion.kind, portion.object};
  for_each_group(portion, [&](const Slot& key) {
    uint64_t lacking = key.units;
    if (const Slot* slot = find(key)) lacking &= ~uint64_t{slot->units};
    if (lacking == 0) return;
    const uint64_t base = uint64_t{key.group} * kUnits;
    if (cold.count == 0) cold.first = base + std::countr_zero(lacking);
    cold.count = base + std::bit_width(lacking) - cold.first;
  });
  return cold;
}

template <class Visit>
void WarmSet::for_each_slot(const Portion& portion, Visit visit) const {
  for_each_group(portion, [&](const Slot& key) {
    const Set& set = sets_[set_of(key)];
    const size_t way = way_of(set, key);
    if (way < kWays && (set[way].units & key.units) != 0) visit(set[way]);
  });
}

// A page cache drops its oldest blocks first, so one miss stands for all that are older. Going well
// beyond it finds the edge in a few misses, even if all is gone. See journal/foreseen-reads.md.
Eras WarmSet::eras_without(const Portion& missing) const {
  Eras eras;
  for_each_slot(missing,
                [&](const Slot& slot) { eras.emplace(lot_of(slot), clock_ - age_of(slot) / 8); });
  return eras;
}

bool WarmSet::would_forget(const Eras& eras, const Portion& portion) const {
  if (eras.empty()) return false;
  bool would = false;
  for_each_slot(portion, [&](const Slot& slot) {
    const auto era = eras.find(lot_of(slot));
    would |= era != eras.end() && era->second >= clock_ - age_of(slot);
  });
  return would;
}

void WarmSet::begin_eras(const Eras& eras) {
  for (const auto& [lot, asked] : eras) {
    uint64_t& era = eras_[lot % kLots];
    era = std::clamp(asked, era, clock_);
  }
}

bool WarmSet::is_live(const Slot& slot) const {
  return slot.units != 0 && age_of(slot) < clock_ - eras_[lot_of(slot)];
}

size_t WarmSet::set_of(const Slot& key) const {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t hash = (uint64_t{key.object} * 4 + key.kind) * kOdd;
  hash = (hash ^ hash >> 32) + key.group;
  return (hash * kOdd >> 40) & (sets_.size() - 1);
}

size_t WarmSet::way_of(const Set& set, const Slot& key) const {
  const auto matches = [&](const Slot& slot) {
    return slot.object == key.object && slot.group == key.group && slot.kind == key.kind &&
           is_live(slot);
  };
  return std::ranges::find_if(set, matches) - set.begin();
}

Portion WarmSet::cold_part(const Portion& portion) const {
  return cold_part(portion, [this](const Slot& key) {
    const Set& set = sets_[set_of(key)];
    const size_t way = way_of(set, key);
    return way < kWays ? &set[way] : nullptr;
  });
}

Portion WarmSet::use(const Portion& portion) {
  return cold_part(portion, [this](const Slot& key) -> const Slot* {
    Set& set = sets_[set_of(key)];
    const size_t way = way_of(set, key);
    if (way == kWays) return nullptr;
    move_to_front(set, way);
    return set.data();
  });
}

void WarmSet::add(const Portion& portion, bool is_written) {
  if (portion.kind == Portion::Kind::kContent) {
    add(Portion::of_index(portion.object, portion.first * volume::kBlockSize,
                          portion.end() * volume::kBlockSize),
        is_written);
  }
  for_each_group(portion, [&](Slot key) {
    Set& set = sets_[set_of(key)];
    size_t way = way_of(set, key);
    if (way < kWays) {
      set[way].units |= key.units;
    } else {
      for (way = 0; way < kWays - 1 && is_live(set[way]);) ++way;
      evictions_ += is_live(set[way]) ? 1 : 0;
      key.is_written = is_written;
      key.stamp = ++clock_ % (1 << kStampBits);
      set[way] = key;
    }
    move_to_front(set, way);
    if (sets_.size() < kMostSets && evictions_ > sets_.size() / 32) grow();
  });
}

void WarmSet::grow() {
  evictions_ = 0;
  for (const Set& old : std::exchange(sets_, std::vector<Set>(2 * sets_.size()))) {
    for (size_t way = kWays; way-- > 0;) {
      const Slot& slot = old[way];
      if (!is_live(slot)) continue;
      Set& set = sets_[set_of(slot)];
      set.back() = slot;
      move_to_front(set, kWays - 1);
    }
  }
}

Portion WarmSet::at(size_t place) const {
  const Slot& slot = sets_[place / kWays][place % kWays];
  if (!is_live(slot)) return {};
  const uint64_t skipped = std::countr_zero(uint64_t{slot.units});
  return {static_cast<Portion::Kind>(slot.kind), slot.object,
          uint64_t{slot.group} * kUnits + skipped, std::bit_width(uint64_t{slot.units}) - skipped};
}

bool WarmSet::is_written_content(const Portion& portion) const {
  if (portion.kind != Portion::Kind::kContent) return false;
  bool is_written = false;
  for_each_slot(portion, [&](const Slot& slot) { is_written |= slot.is_written; });
  return is_written;
}

void WarmSet::fields(Writer& writer) {
  writer(clock_, eras_, evictions_,
         ByteView(reinterpret_cast<const uint8_t*>(sets_.data()), sets_.size() * sizeof(Set)));
}

void WarmSet::fields(Reader& reader) {
  ByteView sets;
  reader(clock_, eras_, evictions_, sets);
  if (sets.size() < sizeof(Set) || !std::has_single_bit(sets.size())) {
    throw DecodeError("the table of warm blocks has the wrong size");
  }
  sets_.resize(sets.size() / sizeof(Set));
  std::ranges::copy(sets, reinterpret_cast<uint8_t*>(sets_.data()));
}

}  // namespace understudy::runtime::fs
