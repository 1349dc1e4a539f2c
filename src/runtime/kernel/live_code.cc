#include "runtime/kernel/live_code.h"

#include "runtime/carrier/host_memory.h"

namespace understudy::runtime {
namespace {

// Each takes two of the host's mappings, of which the runtime has a few thousand.
constexpr size_t kMostRuns = 1024;

AddressRange page_at(Address page) {
  return {page, page + kPageSize};
}

void withhold(AddressRange range, const Region& region, int rights) {
  protect_on_host(range, PROT_READ | (region.protection & ~rights));
}

}  // namespace

void LiveCode::for_each_view(Address page, int protection, const auto& visit) const {
  const Region& own = *regions_.find(page);
  if (!own.shared) return;
  for (const auto& [start, region] : regions_.all()) {
    const uint64_t distance = own.offset_of(page) - region.offset;
    if (region.shared && region.content == own.content && (region.protection & protection) &&
        distance < region.range.size()) {
      visit(region, start + distance);
    }
  }
}

void LiveCode::let_run(Address page) {
  if (sealed_.iterative_size() >= kMostRuns) let_store(kAllOfGuest);
  for_each_view(page, PROT_WRITE, [&](const Region& region, Address view) {
    withhold(page_at(view), region, PROT_WRITE | PROT_EXEC);
    sealed_ += interval_of(page_at(view));
  });
  withhold(page_at(page), *regions_.find(page), PROT_WRITE);
  sealed_ += interval_of(page_at(page));
}

void LiveCode::let_store(AddressRange range) {
  const auto pages = interval_of({page_floor(range.start), page_ceiling(range.end)});
  for (const auto& run : sealed_& pages) {
    for (const Region& part : regions_.within({run.lower(), run.upper()})) {
      if (!(part.protection & PROT_WRITE) && !(part.shared && (part.protection & PROT_EXEC))) {
        continue;
      }
      withhold(part.range, part, PROT_EXEC);
      for (Address page = part.range.start; page < part.range.end; page += kPageSize) {
        for_each_view(page, PROT_EXEC, [](const Region& region, Address view) {
          withhold(page_at(view), region, PROT_EXEC);
        });
      }
    }
  }
  sealed_ -= pages;
}

void LiveCode::forbid_running(const Content& content) const {
  for (const auto& run : sealed_) {
    for (const Region& part : regions_.within({run.lower(), run.upper()})) {
      if (part.shared && part.content.get() == &content && (part.protection & PROT_EXEC)) {
        withhold(part.range, part, PROT_WRITE | PROT_EXEC);
      }
    }
  }
}

bool LiveCode::are_same_page(Address one, Address other) const {
  bool same = one == other;
  for_each_view(one, PROT_EXEC, [&](const Region&, Address view) { same |= view == other; });
  return same;
}

}  // namespace understudy::runtime
