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
  // Each kind of portion has two, which are forgotten apart: what was loaded, and what was written.
  // A page cache must keep the latter until it is on the disk.
  static constexpr size_t kLots = 8;

  // From the first unit that is not warm to the last. It may be empty. This changes nothing, so a
  // replica may ask what the others do not.
  Portion cold_part(const Portion& portion) const;
  // The same, but what is warm then stays so for longer.
  Portion use(const Portion& portion);
  // Content comes with its index.
  void add(const Portion& portion, bool is_written = false);

  // What to forget, now that a portion has turned out to be missing. Nothing if it is cold already.
  Eras eras_without(const Portion& missing) const;
  // Whether those would forget some of it.
  bool would_forget(const Eras& eras, const Portion& portion) const;
  void begin_eras(const Eras& eras);

  // For going through all that is warm. A place may give an empty portion, or a little too much.
  size_t places() const { return sets_.size() * kWays; }
  Portion at(size_t place) const;
  // Whether some of it is warm for having been written.
  bool is_written_content(const Portion& portion) const;

  void fields(Writer& writer);
  void fields(Reader& reader);

 private:
  static constexpr size_t kWays = 4;
  static constexpr size_t kFewestSets = 64;
  static constexpr size_t kMostSets = 32768;
  static constexpr uint64_t kUnits = 16;
  static constexpr int kStampBits = 23;

  // Some of kUnits neighbouring units.
  struct Slot {
    uint64_t object : 48;
    uint64_t units : kUnits;
    uint64_t group : 38;
    uint64_t kind : 2;
    uint64_t is_written : 1;
    uint64_t stamp : kStampBits;  // The clock when the first of them came.
  };
  // The one that was used last comes first.
  struct alignas(64) Set : std::array<Slot, kWays> {};
  static_assert(std::has_unique_object_representations_v<Set>);

  template <class Visit>
  static void for_each_group(const Portion& portion, Visit visit);
  template <class Find>
  static Portion cold_part(const Portion& portion, Find find);
  template <class Visit>
  void for_each_slot(const Portion& portion, Visit visit) const;
  static uint8_t lot_of(const Slot& slot) { return 2 * slot.kind + slot.is_written; }
  uint64_t age_of(const Slot& slot) const { return (clock_ - slot.stamp) % (1 << kStampBits); }
  bool is_live(const Slot& slot) const;
  size_t set_of(const Slot& key) const;
  size_t way_of(const Set& set, const Slot& key) const;
  void grow();

  std::vector<Set> sets_{kFewestSets};
  uint64_t clock_ = 0;  // Counts the slots that were ever filled.
  std::array<uint64_t, kLots> eras_{};
  uint64_t evictions_ = 0;  // Since it last grew.
};

}  // namespace understudy::runtime::fs
