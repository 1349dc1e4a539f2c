// Which parts of a client's stream have arrived: an unbroken prefix, islands beyond it, and its
// end.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "tcp/byte_queue.h"

namespace understudy::tcp {

struct Range {
  Offset begin = 0;
  Offset end = 0;

  size_t size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

class Arrivals {
 public:
  // The first byte that is missing.
  Offset next() const { return next_; }
  // What to acknowledge, which includes a FIN that nothing is missing before.
  Offset acknowledgment() const { return next_ + (complete() ? 1 : 0); }
  Offset highest() const { return islands_.empty() ? next_ : islands_.back().end; }
  const std::vector<Range>& islands() const { return islands_; }
  std::optional<Offset> fin() const { return fin_ == kNoFin ? std::nullopt : std::optional(fin_); }
  bool complete() const { return fin_ == next_; }

  // The first part of `range` that has not arrived.
  std::optional<Range> first_gap_in(Range range) const {
    range.begin = std::max(range.begin, next_);
    auto island = first_reaching(range.begin);
    if (island != islands_.end() && island->begin <= range.begin) range.begin = island++->end;
    if (island != islands_.end()) range.end = std::min(range.end, island->begin);
    if (range.begin >= range.end) return {};
    return range;
  }

  std::optional<Range> island_touching(Range range) const {
    const auto island = first_reaching(range.begin);
    if (island == islands_.end() || island->begin > range.end) return {};
    return *island;
  }

  // `range` must be a gap, or part of one.
  void add(Range range) {
    const auto first = first_reaching(range.begin);
    auto last = first;
    for (; last != islands_.end() && last->begin <= range.end; ++last) {
      range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
    }
    const auto place = islands_.erase(first, last);
    if (range.begin > next_) {
      islands_.insert(place, range);
      return;
    }
    next_ = range.end;
    if (islands_.empty()) islands_.shrink_to_fit();
  }

  void add_fin(Offset at) { fin_ = at; }

  void fields(auto& archive) {
    std::optional<Offset> end = fin();
    archive(next_, islands_, end);
    if (end != fin()) fin_ = end.value_or(kNoFin);
  }

 private:
  static constexpr Offset kNoFin = UINT64_MAX;

  std::vector<Range>::const_iterator first_reaching(Offset offset) const {
    return std::partition_point(islands_.begin(), islands_.end(),
                                [offset](const Range& island) { return island.end < offset; });
  }

  Offset next_ = 0;
  std::vector<Range> islands_;  // In order, and never adjacent.
  Offset fin_ = kNoFin;
};

}  // namespace understudy::tcp
