#include "runtime/fs/version_blocks.h"

#include <boost/range/iterator_range_core.hpp>

#include "runtime/fs/parking.h"
#include "runtime/fs/reaper.h"
#include "volume/dense.h"
#include "volume/tree.h"

namespace understudy::runtime::fs {
namespace {

using volume::kBlockSize;
using Numbers = boost::icl::interval<uint64_t>;

// Each takes well under a millisecond.
constexpr uint64_t kCountedInAnEntry = 16 * kMiB;
constexpr size_t kVersionsInAnEntry = 64;
// A clone makes one run. Every checkpoint during a count holds them all.
constexpr size_t kMostRuns = 65536;

}  // namespace

uint64_t VersionBlocks::all_of(Inode file) {
  return volume::with_index(store().attributes(file).blocks) + store().index_for_holes(file);
}

void VersionBlocks::add(Inode version, std::optional<uint64_t> shared) {
  if (store().is_plain(version)) shared = 0;
  set_count(version, {.shared = shared.value_or(store().attributes(version).blocks)});
  if (!shared) uncounted_[version] = {};
  // Its clones may all be old versions by now.
  store().has_unshared() |= store().has_clones(version);
}

void VersionBlocks::note_rescued(Inode version) {
  Counted counted = versions_.at(version);
  counted.is_rescued = true;
  set(version, counted);
}

uint64_t VersionBlocks::remove(Inode version) {
  const uint64_t shared = versions_.at(version).shared;
  set(version, std::nullopt);
  uncounted_.erase(version);
  return shared;
}

void VersionBlocks::set_count(Inode version, const Count& count) {
  const uint64_t all = all_of(version);
  const uint64_t others =
      volume::with_index_among(count.shared - count.claimed, store().attributes(version).blocks);
  set(version, Counted{all - std::min(all, others), count.shared, store().has_clones(version),
                       versions_.contains(version) && versions_.at(version).is_rescued});
}

void VersionBlocks::set(Inode version, std::optional<Counted> counted) {
  without_limit([&] {
    if (const auto old = versions_.extract(version)) tally(old.mapped(), -1);
    if (counted) tally(versions_[version] = *counted, 1);
  });
}

void VersionBlocks::tally(const Counted& counted, int sign) {
  sums_.own += sign * counted.own;
  sums_.shared += sign * counted.shared;
  if (counted.is_rescued) sums_.rescued += sign * counted.own;
  if (!counted.has_clones) sums_.in_snapshots += sign * counted.shared;
}

void VersionBlocks::count_anew() {
  if (!std::exchange(store().has_unshared(), false) || sums_.shared == 0) return;
  links_.clear();
  for (const auto& [version, counted] : versions_) {
    if (counted.shared > 0) uncounted_[version] = {};
  }
}

bool VersionBlocks::may_free_room() const {
  return !uncounted_.empty() || (store().has_unshared() && sums_.shared > 0);
}

// Returns to how many blocks it has the last link that was yet to be found.
uint64_t VersionBlocks::claim(Inode version, uint64_t start, uint64_t end) {
  uint64_t claimed = 0;
  for (const auto& [first, count, links] : store().cloned_blocks(version, start, end)) {
    if (links_.iterative_size() >= kMostRuns) break;
    const auto run = Numbers::right_open(first, first + count);
    links_ += std::pair(run, 1U);
    for (const auto& [part, found] : boost::make_iterator_range(links_.equal_range(run))) {
      if (found == links) claimed += boost::icl::length(part & run);
    }
  }
  return claimed;
}

void VersionBlocks::count_some() {
  for (uint64_t work = 0; !uncounted_.empty();) {
    auto& [version, count] = *uncounted_.begin();
    if (work >= kCountedInAnEntry)
      return want_portion(Portion::of_inode(version));  // For the next.
    try {
      if (!store().trace_inode(version, is_warm_or_wanted)) return;
      const uint64_t size = store().attributes(version).size;
      const uint64_t end = std::min(size, count.offset + kCountedInAnEntry);
      if (!store().trace_change(version, count.offset, end, is_warm_or_wanted)) return;
      count.shared += store().shared_blocks(version, count.offset, end);
      count.claimed += claim(version, count.offset, end);
      work += std::max(end - count.offset, kCountedInAnEntry / kVersionsInAnEntry);
      count.offset =
          store().next_block(version, volume::blocks_for(end) * kBlockSize).value_or(size);
      if (count.offset < size) continue;
      set_count(version, count);
    } catch (const volume::Lost&) {
      // It keeps its last count.
    }
    uncounted_.erase(uncounted_.begin());
  }
  links_.clear();
}

void VersionBlocks::end_entry() {
  // Files that share blocks may come and go all day, and the count matters only near the limit.
  if (may_free_room() && store().history().unsorted.empty() && reaper().files() == 0 &&
      (std::exchange(counted_for_, store().history().changed) != counted_for_ ||
       server_use().is_nearly_full())) {
    count_anew();
  }
  count_some();
}

void VersionBlocks::fields(Writer& writer) {
  std::vector<volume::Cloned> runs;
  for (const auto& [run, found] : links_)
    runs.push_back({boost::icl::first(run), boost::icl::length(run), found});
  writer(versions_, uncounted_, runs, counted_for_, store().has_unshared());
}

void VersionBlocks::fields(Reader& reader) {
  std::vector<volume::Cloned> runs;
  reader(versions_, uncounted_, runs, counted_for_, store().has_unshared());
  for (const auto& [first, count, found] : runs)
    links_ += std::pair(Numbers::right_open(first, first + count), found);
  for (const auto& [version, counted] : versions_) {
    tally(counted, 1);
    if (!counted.is_rescued) store().hold(version);
  }
}

}  // namespace understudy::runtime::fs
