// A guess at which portions of the volume are in the page cache. It is replicated state, so it
// follows from the log alone, and a wrong guess costs only time.
#pragma once

#include <vector>

#include "base/codec.h"
#include "runtime/channel/loaded.h"

namespace understudy::runtime::fs {

using volume::Portion;

class WarmSet {
 public:
  // With fewer, one file's eviction costs more of the others a park. With more, an emptied cache
  // holds the server up more often before all of it is known to be cold.
  static constexpr size_t kLots = 128;

  // From the first unit that is not warm to the last. It may be empty. This changes nothing, so a
  // replica may ask what the others do not.
  Portion cold_part(const Portion& portion) const;
  // The same, but what is warm then stays so for longer.
  Portion use(const Portion& portion);
  // Content comes with its index.
  void add(const Portion& portion);

  static uint8_t lot_of(const Portion& portion);
  uint32_t era_of(uint8_t lot) const { return eras_[lot]; }
  void begin_eras(const Eras& eras);

  // For going through all that is warm. A place may give an empty portion, or a little too much.
  size_t places() const { return sets_.size() * kWays; }
  Portion at(size_t place) const;

  void fields(Writer& writer);
  void fields(Reader& reader);

 private:
  static constexpr size_t kWays = 4;
  static constexpr size_t kFewestSets = 64;
  static constexpr size_t kMostSets = 32768;
  static constexpr uint64_t kUnits = 16;
  static constexpr int kEraBits = 24;

  // Some of kUnits neighbouring units.
  struct Slot {
    uint64_t object : 48;
    uint64_t units : kUnits;
    uint64_t group : 38;
    uint64_t kind : 2;
    uint64_t era : kEraBits;
  };
  // The one that was used last comes first.
  struct alignas(64) Set : std::array<Slot, kWays> {};
  static_assert(std::has_unique_object_representations_v<Set>);

  template <class Visit>
  static void for_each_group(const Portion& portion, Visit visit);
  template <class Find>
  static Portion cold_part(const Portion& portion, Find find);
  uint32_t era_of(const Slot& slot) const;
  bool is_live(const Slot& slot) const;
  size_t set_of(const Slot& key) const;
  size_t way_of(const Set& set, const Slot& key) const;
  void grow();

  std::vector<Set> sets_{kFewestSets};
  std::array<uint32_t, kLots> eras_{};
  uint64_t evictions_ = 0;  // Since it last grew.
};

}  // namespace understudy::runtime::fs
