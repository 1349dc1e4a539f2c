#include "runtime/memory/new_code.h"

#include <algorithm>

#include "runtime/code/finder.h"
#include "runtime/code/unsteady.h"
#include "runtime/fs/losses.h"
#include "runtime/fs/mapping.h"
#include "runtime/host/aside.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/stepping.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostRemembered = 1024;

// By the id of the node, which outlives its mappings. A restored replica has forgotten these, so
// the search must not be charged for.
auto& searched_files = *new std::map<uint64_t, code::Findings>;

// A page that cannot be read cannot be run either. But it may be mended, and is sound on the other
// replicas, so a search that lacked it must not be remembered.
size_t read_or_zeros(const Content& content, uint64_t offset, MutableBytes into, bool& is_whole) {
  into = into.first(std::min(into.size(), content.size() - std::min(content.size(), offset)));
  if (fs::unless_damaged([&] { content.read(offset, into); })) return into.size();
  is_whole = false;
  for (size_t done = 0; done < into.size();) {
    const MutableBytes part =
        into.subspan(done, std::min(into.size() - done, kPageSize - (offset + done) % kPageSize));
    if (!fs::unless_damaged([&] { content.read(offset + done, part); })) std::ranges::fill(part, 0);
    done += part.size();
  }
  return into.size();
}

code::CodeFile as_code(const Content& content, bool& is_whole) {
  return code::CodeFile([&content, &is_whole](uint64_t offset, MutableBytes into) {
    return read_or_zeros(content, offset, into, is_whole);
  });
}

bool look_for_text(const Content& content) {
  bool is_whole = true;
  return !as_code(content, is_whole).text().empty();
}

// Patches go by this, so it must not depend on what one replica could read in its restore.
bool has_text(const Content& content) {
  return content.has_text && content.is_immutable() && !content.has_loss() ? *content.has_text
                                                                           : look_for_text(content);
}

code::Findings search(const Content& content, bool& is_whole) {
  const Aside aside;
  code::CodeFile file = as_code(content, is_whole);
  return code::find_unsteady(file);
}

code::Findings unsteady_in(const Region& region) {
  if (!region.content || region.shared) return {};
  const Content& content = *region.content;
  const auto* mapping = dynamic_cast<const fs::Mapping*>(&content);
  bool is_lasting = mapping != nullptr && content.is_immutable() && !content.has_loss();
  if (!is_lasting) return search(content, is_lasting);
  const uint64_t id = mapping->node().id();
  if (const auto known = searched_files.find(id); known != searched_files.end()) {
    return known->second;
  }
  code::Findings found = search(content, is_lasting);
  if (!is_lasting) return found;
  if (searched_files.size() == kMostRemembered) searched_files.erase(searched_files.begin());
  return searched_files[id] = std::move(found);
}

// The server may have written to its copy. A page's marks are made together, at the price of one.
void mark(AddressSpace& space, const Region& part, const std::vector<uint64_t>& offsets) {
  const auto address_of = [&](uint64_t offset) { return part.range.start + offset - part.offset; };
  auto next = std::ranges::lower_bound(offsets, part.offset);
  const auto last = std::ranges::lower_bound(offsets, part.offset + part.range.size());
  while (next != last) {
    const Address page = page_floor(address_of(*next));
    Bytes bytes(pointer_to(page), pointer_to(page + kPageSize));
    bool changed = false;
    for (; next != last && address_of(*next) < page + kPageSize; ++next) {
      std::array<uint8_t, 2> original{};
      part.content->read(*next, original);
      const MutableBytes site = MutableBytes(bytes).subspan(address_of(*next) - page);
      if (!std::equal(site.begin(), site.begin() + std::min(original.size(), site.size()),
                      original.begin())) {
        continue;
      }
      site[0] = code::mark_for(site[0]);
      changed = true;
    }
    if (changed) space.overwrite_code(page, bytes);
  }
}

bool is_code(const Region& region) {
  return (region.protection & PROT_EXEC) && region.kind == Region::kPlain;
}

void watch(const Region& region, const std::vector<uint64_t>& doubtful) {
  if (is_live(region)) return;
  if (!region.content) return watch_code(region);
  for (const uint64_t offset : doubtful) {
    if (offset - region.offset >= region.range.size()) continue;
    watch_page(region, page_floor(region.range.start + offset - region.offset));
  }
}

}  // namespace

bool is_live(const Region& region) {
  return is_code(region) && (region.is_writable_code() || region.shared ||
                             (region.content && !has_text(*region.content)));
}

void prepare_code(AddressSpace& space, const Region& part) {
  if (part.changes_content()) LiveCode::stop_running(*part.content, part.offsets());
  if (!is_code(part)) return;
  const code::Findings found = unsteady_in(part);
  if (part.content && !part.shared) {
    part.content->calls_after_moves = found.calls_after_moves;
    if (!part.content->has_loss()) part.content->has_text = has_text(*part.content);
    space.points.are_due = true;
    space.points.loader = run_queue.running->tid;
    space.points.seen = 0;
  }
  mark(space, part, found.certain);
  watch(part, found.doubtful);
  guard_code(part);
}

void prepare_restored_code(AddressSpace& space) {
  for (const auto& [start, region] : space.regions().all()) {
    if (!is_code(region)) continue;
    if (!host_traps_cpuid()) watch(region, unsteady_in(region).doubtful);
    guard_code(region);
  }
}

}  // namespace understudy::runtime
