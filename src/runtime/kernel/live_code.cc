#include "runtime/kernel/live_code.h"

#include <algorithm>
#include <array>

#include "runtime/carrier/host_memory.h"

namespace understudy::runtime {
namespace {

// Each takes two of the host's mappings, of which the runtime has a few thousand.
constexpr size_t kMostRuns = 1024;

// To `Content::running`. The content may be gone.
struct Change {
  const Content* content = nullptr;
  AddressRange offsets;
};

std::array<Change, 256> latest_changes;

AddressRange page_at(Address page) {
  return {page, page + kPageSize};
}

AddressRange whole_pages(AddressRange range) {
  return {page_floor(range.start), page_ceiling(range.end)};
}

void withhold(AddressRange range, const Region& region, int rights) {
  protect_on_host(range, PROT_READ | (region.protection & ~rights));
}

}  // namespace

void LiveCode::note_change(const Content& content, AddressRange offsets) {
  latest_changes[changes_made_++ % latest_changes.size()] = {&content, offsets};
}

void LiveCode::stop_running(Content& content, AddressRange offsets) {
  if (content.running.empty() || offsets.size() == 0) return;
  offsets = whole_pages(offsets);
  if (!intersects(content.running, interval_of(offsets))) return;
  content.running -= interval_of(offsets);
  note_change(content, offsets);
}

void LiveCode::follow_change(const Region& part) {
  if (part.protection & PROT_EXEC) {
    for (const auto& run : sealed_& interval_of(part.range)) {
      withhold({run.lower(), run.upper()}, part, PROT_WRITE | PROT_EXEC);
    }
  }
  if (!part.changes_content()) return;
  const Address shift = part.range.start - part.offset;
  for (const auto& run : part.content->running& interval_of(part.offsets())) {
    barrier_.lift(*regions_.find(part.range.start));  // Or passing it would undo the seal.
    const AddressRange view{run.lower() + shift, run.upper() + shift};
    withhold(view, part, PROT_WRITE | PROT_EXEC);
    sealed_ += interval_of(view);
  }
}

void LiveCode::follow_changes() {
  if (changes_made_ - changes_seen_ > latest_changes.size()) {
    changes_seen_ = changes_made_;
    for (const auto& [start, region] : regions_.all()) {
      if (region.content) follow_change(region);
    }
  }
  while (is_behind()) {
    const auto& [content, offsets] = latest_changes[changes_seen_++ % latest_changes.size()];
    for (const auto& [start, region] : regions_.all()) {
      if (region.content.get() != content) continue;
      const uint64_t first = std::max(offsets.start, region.offset);
      const uint64_t end = std::min(offsets.end, region.offsets().end);
      const Address shift = start - region.offset;
      if (first < end) follow_change(region.part({first + shift, end + shift}));
    }
  }
}

void LiveCode::catch_up() {
  follow_changes();
  if (sealed_.iterative_size() >= kMostRuns) unseal(kAllOfGuest);
}

void LiveCode::let_run(Address page) {
  catch_up();
  const Region& region = *regions_.find(page);
  Content* const content = region.content.get();
  if (content && !contains(content->running, region.offset_of(page))) {
    if (content->running.iterative_size() >= kMostRuns) {
      stop_running(*content, {0, content->running.rbegin()->upper()});
    }
    content->running += interval_of(page_at(region.offset_of(page)));
    note_change(*content, page_at(region.offset_of(page)));
    follow_changes();
  }
  withhold(page_at(page), region, PROT_WRITE);
  sealed_ += interval_of(page_at(page));
}

void LiveCode::let_store(AddressRange range) {
  catch_up();
  unseal(whole_pages(range));
}

void LiveCode::unseal(AddressRange range) {
  for (const auto& run : sealed_& interval_of(range)) {
    for (const Region& part : regions_.within({run.lower(), run.upper()})) {
      withhold(part.range, part, PROT_EXEC);
      if (part.changes_content()) stop_running(*part.content, part.offsets());
    }
  }
  sealed_ -= interval_of(range);
  follow_changes();
}

bool LiveCode::are_same_page(Address one, Address other) const {
  const Region& stored = *regions_.find(one);
  const Region* const run = regions_.find(other);
  return one == other || (stored.shared && run && run->content == stored.content &&
                          run->offset_of(other) == stored.offset_of(one));
}

}  // namespace understudy::runtime
