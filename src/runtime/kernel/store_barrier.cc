#include "runtime/kernel/store_barrier.h"

#include <algorithm>

#include "runtime/carrier/host_memory.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostShortRuns = 256;
// Of one view. Closing them again would take long.
constexpr uint64_t kMostLongRuns = 64;

bool needs_closing(const Region& region) {
  return region.is_view() && (region.protection & PROT_WRITE) &&
         !region.content->was_shared_as_code && region.content->is_frozen();
}

int without_stores(const Region& view) {
  return (view.protection & ~PROT_WRITE) | PROT_READ;
}

}  // namespace

void StoreBarrier::inherit(const StoreBarrier& parent) {
  closed_ = parent.closed_;
  opened_ = parent.opened_;
}

void StoreBarrier::close_views() {
  AddressSet present;
  for (const AddressRange range : regions_.snapshot()->views) {
    present += interval_of(range);
    const Region& view = *regions_.find(range.start);
    if (!needs_closing(view)) continue;
    closed_ += interval_of(range);
    protect_on_host(range, without_stores(view));
  }
  closed_ &= present;
  opened_.clear();
}

void StoreBarrier::open(const Region& view, AddressRange part) {
  const AddressRange thawed =
      view.content->thaw({view.offset_of(part.start), view.offset_of(part.end)});
  const Address shift = view.range.start - view.offset;
  const AddressRange run{std::max(thawed.start, view.offset) + shift,
                         std::min(thawed.end, view.offset_of(view.range.end)) + shift};
  protect_on_host(run, view.protection);
  closed_ -= interval_of(run);
  if (run.size() < view.range.size() / kMostLongRuns) {
    opened_ += interval_of(run);
  } else {
    opened_ -= interval_of(run);
  }
}

void StoreBarrier::limit_openings() {
  if (opened_.iterative_size() < kMostShortRuns) return;
  for (const auto& run : std::exchange(opened_, {})) {
    for (const Region& part : regions_.within({run.lower(), run.upper()})) close(part);
  }
}

void StoreBarrier::close(const Region& part) {
  if (!needs_closing(part)) return;
  protect_on_host(part.range, without_stores(part));
  closed_ += interval_of(part.range);
}

void StoreBarrier::lift(const Region& region) {
  if (is_closed(region, region.range)) protect_on_host(region.range, region.protection);
  closed_ -= interval_of(region.range);
}

void StoreBarrier::cover(const Region& region) {
  if (!region.is_view()) return;
  lift(region);
  if (!(region.protection & PROT_EXEC)) return close(region);
  region.content->was_shared_as_code = true;
  region.content->thaw({0, region.content->size()});
  for (const auto& run : AddressSet(closed_)) {
    for (const Region& part : regions_.within({run.lower(), run.upper()})) {
      if (part.content == region.content) lift(part);
    }
  }
}

}  // namespace understudy::runtime
