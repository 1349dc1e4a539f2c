#include "replica/group/comparisons.h"

#include <algorithm>

#include "log/protocol/peers.h"

namespace understudy::replica {
namespace {

Comparison cleared_after(const Comparison& finding) {
  return {finding.ended_after + 1, false, finding.epoch};
}

Comparisons cleared(const Comparisons& all, Slot replica, const Comparison& finding) {
  Comparisons news;
  news[replica] = cleared_after(finding);
  return latest_of(all, news);
}

Slot judge_of(const Comparison& finding) {
  return log::owner_of(finding.epoch.value);
}

}  // namespace

std::optional<Dispute> dispute_in(const Comparisons& all) {
  const auto last = std::ranges::max_element(all, {}, &Comparison::position);
  if (!last->differed) return std::nullopt;
  return Dispute{judge_of(*last), static_cast<Slot>(last - all.begin())};
}

bool no_two_agree(const Comparisons& all) {
  return dispute_in(all) && std::ranges::all_of(all, [](const Comparison& each) {
           return each.epoch.value != 0 && each.position() > each.agreed.value;
         });
}

Index last_tie(const Comparisons& all) {
  Index last = 0;
  for (const Comparison& each : all) last = std::max(last, each.tied_at.value);
  return last;
}

bool has_passed(const Comparisons& all, const MemoryOrigin& origin) {
  return all.at(origin.slot).agreed.value > origin.at;
}

Comparisons latest_of(Comparisons some, const Comparisons& others) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Position agreed = std::max(some[slot].agreed.value, others[slot].agreed.value);
    const Index tied_at = std::max(some[slot].tied_at.value, others[slot].tied_at.value);
    if (others[slot].position() > some[slot].position()) some[slot] = others[slot];
    some[slot].agreed.value = agreed;
    some[slot].tied_at.value = tied_at;
  }
  return some;
}

Comparisons after_sweep(Comparisons all, Slot backup, const Comparison& result) {
  const Comparisons before = all;
  const Slot leader = judge_of(result);
  const Slot third = kReplicas - leader - backup;
  const auto differed_from_third = [&](Slot slot) {
    return all[third].differed && judge_of(all[third]) == slot;
  };
  if (!result.differed) {
    all[leader] = all[backup] = result;
    all[leader].agreed.value = all[backup].agreed.value = result.position();
  } else if (differed_from_third(leader) ||
             (all[leader].differed && judge_of(all[leader]) != backup)) {
    all[leader] = result;
    all[backup] = all[third] = cleared_after(result);
  } else if (differed_from_third(backup) || (all[backup].differed && !dispute_in(all))) {
    all[backup] = result;
    all[leader] = all[third] = cleared_after(result);
  } else if (!all[leader].differed) {
    all[backup] = result;
  }
  return latest_of(all, before);
}

Comparisons after_tie(Comparisons all, Slot leader, Index entry) {
  all[leader].tied_at.value = entry;
  return all;
}

Comparisons after_copy(Comparisons all, Slot replica) {
  return all[replica].differed ? cleared(all, replica, all[replica]) : all;
}

Comparisons after_replay(Comparisons all, Slot replica) {
  const std::optional<Dispute> dispute = dispute_in(all);
  return dispute && dispute->judge == replica ? cleared(all, replica, all[dispute->doubted]) : all;
}

}  // namespace understudy::replica
