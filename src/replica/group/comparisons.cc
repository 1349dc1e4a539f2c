#include "replica/group/comparisons.h"

#include "log/protocol/peers.h"

namespace understudy::replica {
namespace {

Comparison cleared_after(const Comparison& finding) {
  return {finding.ended_after + 1, false, finding.epoch};
}

Slot judge_of(const Comparison& finding) {
  return log::owner_of(finding.epoch.value);
}

}  // namespace

Comparisons latest_of(Comparisons some, const Comparisons& others) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (others[slot].position() > some[slot].position()) some[slot] = others[slot];
  }
  return some;
}

Comparisons after_sweep(Comparisons all, Slot backup, const Comparison& result) {
  const Slot leader = judge_of(result);
  const Slot third = kReplicas - leader - backup;
  const auto differed_from_third = [&](Slot slot) {
    return all[third].differed && judge_of(all[third]) == slot;
  };
  if (!result.differed) {
    all[leader] = all[backup] = result;
  } else if (differed_from_third(leader) ||
             (all[leader].differed && judge_of(all[leader]) != backup)) {
    all[leader] = result;
    all[backup] = all[third] = cleared_after(result);
  } else if (differed_from_third(backup)) {
    all[backup] = result;
    all[leader] = all[third] = cleared_after(result);
  } else if (!all[leader].differed) {
    all[backup] = result;
  }
  return all;
}

Comparisons after_copy(Comparisons all, Slot replica, Slot source) {
  if (all[replica].differed && !all[source].differed) all[replica] = cleared_after(all[replica]);
  return all;
}

}  // namespace understudy::replica
