#include "runtime/checkpoint/crowd_warming.h"

#include <algorithm>

#include "runtime/carrier/page_map.h"
#include "runtime/host/aside.h"
#include "runtime/host/failure.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/paged_content.h"
#include "runtime/kernel/run_queue.h"

namespace understudy::runtime {
namespace {

constexpr size_t kLeastCrowd = 256;
constexpr uint64_t kTurnsToLearnFrom = 96;
constexpr size_t kModels = 32;
// A process that has not run for so many rounds, or some ten seconds of work, may never.
constexpr uint64_t kMostIdleRounds = 16384;
// Each process would pay for a large file's pages, and use few of them.
constexpr uint64_t kMostShownOfFile = 16 * kMiB;

bool has_had_its_moment = false;

bool is_library(const Region& region) {
  return region.content && !region.shared && !region.paged() && (region.protection & PROT_READ);
}

bool is_table(const Region& region) {
  return region.shared && region.paged() && region.paged()->is_crowded() &&
         (region.protection & (PROT_READ | PROT_EXEC)) == PROT_READ;
}

// If the host refuses, the faults come later.
void populate(Address start, Address end) {
  madvise(pointer_to(start), end - start, MADV_POPULATE_READ);
}

// The latest to have the turn are first.
std::vector<AddressSpace*> active_spaces() {
  std::set<AddressSpace*> active;
  for (const auto& [tid, thread] : kernel.threads) {
    if (thread->process->memory && thread->round + kMostIdleRounds > run_queue.rounds.number)
      active.insert(thread->process->memory.get());
  }
  std::vector spaces(active.begin(), active.end());
  std::ranges::sort(spaces, std::greater(),
                    [](const AddressSpace* space) { return space->carrier().last_turn(); });
  return spaces;
}

class WantedPages {
 public:
  // In the model's carrier.
  void learn_from(const AddressSpace& model) {
    const PageMap page_map;
    for (const auto& entry : model.regions().all()) {
      const Region& region = entry.second;
      if (is_table(region) && !tables_.contains(region.paged())) {
        tables_[region.paged()] = {region.paged()->loaded_pages(true),
                                   region.paged()->loaded_pages(false)};
      }
      if (!is_library(region)) continue;
      for (AddressRange piece{0, region.range.start};
           (piece.start = piece.end) < region.range.end;) {
        piece.end = std::min(region.range.end, (piece.start & -kHugePageSize) + kHugePageSize);
        for_each_run(
            page_map.census(piece).of_files, region.offset_of(piece.start),
            [&](AddressRange run) { libraries_[region.content.get()] += interval_of(run); });
      }
    }
  }

  // In the space's carrier, beside others.
  void give_to(AddressSpace& space) const {
    const LocalBlocks blocks;
    for (const auto& [start, region] : space.regions().all()) {
      if (is_library(region) && libraries_.contains(region.content.get())) {
        const Address shift = start - region.offset;
        const auto [first, last] =
            libraries_.at(region.content.get()).equal_range(interval_of(region.offsets()));
        for (auto run = first; run != last; ++run) {
          const auto part = *run & interval_of(region.offsets());
          populate(part.lower() + shift, part.upper() + shift);
        }
      } else if (is_table(region) && tables_.contains(region.paged())) {
        const Table& table = tables_.at(region.paged());
        if (length(table.loaded) <= kMostShownOfFile)
          space.pager().show_ahead(region, table.loaded, table.uncommon);
      }
    }
  }

 private:
  struct Table {
    AddressSet loaded, uncommon;
  };

  // Both hold offsets.
  std::map<const Content*, AddressSet> libraries_;
  std::map<const PagedContent*, Table> tables_;
};

}  // namespace

void warm_crowd_if_due(bool is_behind) {
  const Aside aside;
  if (Carrier::self().last_turn() < kTurnsToLearnFrom || std::exchange(has_had_its_moment, true) ||
      !is_behind) {
    return;
  }
  const std::vector<AddressSpace*> spaces = active_spaces();
  if (spaces.size() < kLeastCrowd) return;
  WantedPages wanted;
  for (const AddressSpace* model : std::span(spaces).first(kModels)) {
    model->carrier().call([&] { wanted.learn_from(*model); });
  }
  const size_t side_by_side = CoreBinding::usable_cores();
  for (size_t next = 0; next < spaces.size() + side_by_side; ++next) {
    if (next >= side_by_side) spaces[next - side_by_side]->carrier().finish_call();
    if (next >= spaces.size()) continue;
    spaces[next]->carrier().begin_call(
        [&wanted, space = spaces[next]] { or_fail([&] { wanted.give_to(*space); }); });
  }
}

}  // namespace understudy::runtime
