#include "runtime/kernel/first_faults.h"

#include <algorithm>
#include <deque>

#include "runtime/carrier/page_map.h"
#include "runtime/host/failure.h"
#include "runtime/kernel/address_space.h"

namespace understudy::runtime {
namespace {

// In forks before this one. Later children may still be setting up, and earlier ones had their
// heaps laid out differently.
constexpr std::array<ptrdiff_t, 2> kModelsAges{32, 64};
// Searching more would outlast the child's rest.
constexpr uint64_t kMostSearched = 256 * kMiB;
// Whoever has a job for the child waits for one step, and a copied page takes 2 µs.
constexpr uint64_t kMostInStep = 16 * kPageSize;

class FirstFaults {
 public:
  // The ranges are in order.
  FirstFaults(std::array<pid_t, 2> models, std::deque<AddressRange> ranges)
      : models_(models), unsearched_(std::move(ranges)) {}

  bool take_step() {
    if (wanted_.empty()) return !unsearched_.empty() && search_next_huge_page();
    auto& [run, advice] = wanted_.front();
    const uint64_t size = std::min(run.size(), kMostInStep);
    // If the host refuses, the faults come later.
    madvise(pointer_to(std::exchange(run.start, run.start + size)), size, advice);
    if (run.size() == 0) wanted_.pop_front();
    return true;
  }

 private:
  struct Wanted {
    AddressRange run;
    int advice = 0;
  };

  // The models were children like this one. So a copy that one alone had needed would be handed
  // down for ever, and take memory in each.
  bool search_next_huge_page() try {
    const Address start = unsearched_.front().start & -kHugePageSize;
    const AddressRange whole{start, start + kHugePageSize};
    PageMap::Pages allowed;
    while (!unsearched_.empty() && unsearched_.front().start < whole.end) {
      AddressRange& range = unsearched_.front();
      for (; range.start < std::min(range.end, whole.end); range.start += kPageSize) {
        allowed.set((range.start - start) / kPageSize);
      }
      if (range.size() == 0) unsearched_.pop_front();
    }
    if (!maps_) {
      maps_.reset(new std::array{PageMap(), PageMap::of(models_[0]), PageMap::of(models_[1])});
    }
    const auto& [of_child, of_one, of_other] = *maps_;
    const PageMap::Census held = of_child.census(whole);
    const PageMap::Census one = of_one.census(whole);
    const PageMap::Census other = of_other.census(whole);
    const auto want = [&](const PageMap::Pages& pages, int advice) {
      for_each_run(pages & allowed, start, [&](AddressRange run) {
        wanted_.push_back({run, advice});
      });
    };
    want((one.of_files | other.of_files) & ~held.of_files & ~held.own, MADV_POPULATE_READ);
    want(one.unshared & other.unshared & held.own, MADV_POPULATE_WRITE);
    return true;
  } catch (const Error&) {
    return false;  // A model has ended.
  }

  std::array<pid_t, 2> models_;
  std::shared_ptr<std::array<PageMap, 3>> maps_;  // The child must open its own.
  std::deque<AddressRange> unsearched_;
  std::deque<Wanted> wanted_;
};

}  // namespace

// A touch of a shared or paged region would fill its holes.
Carrier::Pastime plan_first_faults(const AddressSpace& parent) {
  const std::vector<Family::Member>& members = parent.family()->members();
  const auto place = std::ranges::find(members, parent.id(), &Family::Member::space);
  if (place - members.begin() < kModelsAges.back()) return nullptr;
  std::array<pid_t, 2> models{};
  std::ranges::transform(kModelsAges, models.begin(), [&](ptrdiff_t age) {
    return AddressSpace::all().at(place[-age].space)->carrier().pid();
  });
  std::deque<AddressRange> ranges;
  uint64_t searched = 0;
  for (const auto& [start, region] : parent.regions().all()) {
    if (region.shared || region.paged() || region.protection == PROT_NONE) continue;
    if (searched + region.range.size() > kMostSearched) continue;
    searched += region.range.size();
    if (ranges.empty() || ranges.back().end != start) ranges.push_back({start, start});
    ranges.back().end = region.range.end;
  }
  return [faults = FirstFaults(models, std::move(ranges))]() mutable { return faults.take_step(); };
}

}  // namespace understudy::runtime
