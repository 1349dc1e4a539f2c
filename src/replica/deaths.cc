#include "replica/deaths.h"

namespace understudy::replica {

void Deaths::Streak::add(Death death) {
  death.since = last ? last->since : std::max(death.since, death.at.entry);
  last = std::move(death);
  ++count;
}

void Deaths::died(Death death, bool in_entry) {
  furthest_ = std::max(is_retrying() ? furthest_ : 0, death.at.entry - (in_entry ? 0 : 1));
  in_runs_.add(std::move(death));
}

void Deaths::died_while_cutting(Death death, Instant now) {
  in_cuts_.add(std::move(death));
  cuts_.failed(now);
}

void Deaths::ran(Index index) {
  if (is_retrying() && index >= furthest_) in_runs_ = {};
}

// One more death shows that it was no cure.
void Deaths::kill_logged() {
  in_runs_.count = std::min(in_runs_.count, kDeathsInRuns - 1);
  in_cuts_.count = std::min(in_cuts_.count, kDeathsInCuts - 1);
  cuts_.forgive();
}

}  // namespace understudy::replica
