// The list of a process's mappings, and of the gaps between them. It touches no memory itself.
#pragma once

#include <sys/mman.h>

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "runtime/carrier/layout.h"
#include "runtime/kernel/content.h"

namespace understudy::runtime {

inline constexpr uint64_t kLargestGuard = 64 * kKiB;
// A fork copies the page tables of a shorter run of stacks in less than 0.3 ms.
inline constexpr uint64_t kShortestStackSpan = 512 * kMiB;

struct Region {
  enum Kind : uint8_t { kPlain, kStack, kTrampolines };
  enum OnFork : uint8_t { kCopy = 0, kWipe = 1, kDrop = 2, kWipeAndDrop = kWipe | kDrop };

  AddressRange range;
  uint8_t protection = PROT_NONE;
  Kind kind = kPlain;
  OnFork on_fork = kCopy;
  bool shared = false;
  bool may_write = true;
  bool locked = false;
  bool untouched = false;  // It has never been accessible, so checkpoints need not look at it.
  Ref<Content> content;    // Null for private, anonymous memory.
  uint64_t offset = 0;
  Ref<Object> file;  // What mmap was given, whose locks last as long as the mapping.

  PagedContent* paged() const { return content ? content->paged() : nullptr; }
  // Unlike that, the same on every replica. One that finds a bad block in a host file pages it.
  bool may_be_paged() const { return content && (content->is_immutable() || paged()); }
  bool changes_content() const { return shared && (protection & PROT_WRITE); }
  bool stores_to_file() const { return changes_content() && paged(); }
  bool is_writable_code() const { return (protection & PROT_WRITE) && (protection & PROT_EXEC); }
  // See store_barrier.h.
  bool is_view() const { return shared && content && !paged(); }
  uint64_t offset_of(Address address) const { return offset + (address - range.start); }
  AddressRange offsets() const { return {offset, offset_of(range.end)}; }
  // Counts against the memory limit. Stacks are mostly never touched, so they do not. Nor does a
  // shared file, whose pages can leave memory.
  bool is_charged() const {
    return (protection & PROT_WRITE) && kind != kStack && !stores_to_file();
  }
  bool is_first_stack() const { return kind == kStack && range.start >= kMappingsEnd; }
  // Counts against RLIMIT_DATA.
  bool is_data() const { return (protection & PROT_WRITE) && !shared && !is_first_stack(); }
  // A stack or a guard, which the host can hold in one mapping with its like: see host_mappings.h.
  bool may_fold() const {
    return kind == kStack && !content && on_fork == kCopy &&
           (protection == PROT_NONE || protection == (PROT_READ | PROT_WRITE));
  }
  Region part(AddressRange within) const;
};

// What a checkpoint needs of a list of regions, in a form that other threads may read.
struct RegionsSnapshot {
  struct Stretch {
    AddressRange range;
    bool over_file = false;  // A missing page is the file's, rather than zeros.
    bool readable = false;
  };

  Bytes encoded;
  std::vector<Stretch> private_memory;
  std::vector<AddressRange> views;
  std::vector<AddressRange> stack_spans;  // Long runs of stacks and guards, in whole huge pages.
};

// Every operation takes logarithmic time for each region that it concerns.
class Regions {
 public:
  using Map = std::map<Address, Region>;

  // Mappings that name no address lie below `ceiling`.
  explicit Regions(Address ceiling = kMappingsEnd) : ceiling_(ceiling) { add_gap(kAllOfGuest); }

  const Map& all() const { return regions_; }
  uint64_t mapped_bytes() const { return mapped_bytes_; }
  uint64_t charged_bytes() const { return charged_bytes_; }
  uint64_t data_bytes() const { return data_bytes_; }
  uint64_t locked_bytes() const { return locked_bytes_; }
  // No fewer than the mappings that any host needs for them. A run of stacks and guards needs one.
  // Each further member counts a third, so that freeing a stack, which splits the run, adds
  // nothing.
  uint64_t mapping_cost() const { return (cost_in_thirds() + 2) / 3; }
  // Whether that stays within `limit`, or at least does not grow, if the range is replaced with
  // `region` or with nothing.
  bool has_room_to_replace(AddressRange range, const Region* region, uint64_t limit) const;

  const Region* find(Address address) const;
  Map::const_iterator first_ending_after(Address address) const;
  // The regions that overlap the range, cut to it.
  std::vector<Region> within(AddressRange range) const;
  bool is_free(AddressRange range) const;
  bool covers(AddressRange range) const;

  // The top of the smallest gap that fits, among the addresses kept for mappings.
  std::optional<Address> find_gap(uint64_t size) const;
  // The nearest place below `address`, if it is within `reach`.
  std::optional<Address> find_gap_below(Address address, uint64_t size, uint64_t reach) const;

  // Replaces whatever was in its range.
  void put(Region region);
  void remove(AddressRange range);

  // It is kept until the regions change, so that thousands of stacks add little to a cut.
  const std::shared_ptr<const RegionsSnapshot>& snapshot() const;
  void forget_snapshot() const { snapshot_.reset(); }
  void load(ByteView encoded);

 private:
  AddressRange gap_before(Map::const_iterator next) const;
  AddressRange clamp_to_mappings(AddressRange range) const;
  void add_gap(AddressRange gap);
  void remove_gap(AddressRange gap);
  uint64_t cost_in_thirds() const { return 3 * regions_.size() - 2 * joints_; }
  void count(Map::const_iterator position, int64_t sign);
  void insert(Region region);
  Region extract(Map::const_iterator position);

  Address ceiling_;
  Map regions_;                                  // By their starts.
  std::set<std::pair<uint64_t, Address>> gaps_;  // Sizes and starts.
  uint64_t mapped_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  uint64_t data_bytes_ = 0;
  uint64_t locked_bytes_ = 0;
  uint64_t joints_ = 0;  // Between regions that may fold.
  mutable std::shared_ptr<const RegionsSnapshot> snapshot_;
};

}  // namespace understudy::runtime
