#include "replica/policy/use_history.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Five seconds of the most frequent measurements.
constexpr size_t kMostKept = 1024;

}  // namespace

void UseHistory::add(const ServerSize& own) {
  uint64_t& peak = peaks_[own.entry];
  peak = std::max(peak, own.bytes);
  if (peaks_.size() > kMostKept) peaks_.erase(peaks_.begin());
}

// The peer measured between two of these, or else later than all, so that its figure is the newest.
uint64_t UseHistory::size_now(const ServerSize& peer, uint64_t own) const {
  const auto after = peaks_.upper_bound(peer.entry);
  if (after == peaks_.begin()) return own;
  const uint64_t then =
      std::max(std::prev(after)->second, after != peaks_.end() ? after->second : 0);
  const uint64_t freed = then - std::min(then, own);
  return std::max(own, peer.bytes - std::min(peer.bytes, freed));
}

}  // namespace understudy::replica
