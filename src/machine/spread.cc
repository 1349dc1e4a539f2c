#include "machine/spread.h"

#include <algorithm>

namespace understudy::machine {

void Spread::add(const config::Machine& machine, size_t replicas, size_t homes) {
  loads_[&machine] = {replicas, homes};
}

void Spread::count_move(const config::Machine* from, const config::Machine& to) {
  if (const auto old = loads_.find(from); old != loads_.end()) --old->second.replicas;
  ++loads_.at(&to).replicas;
}

Machines Spread::choices_for(const Need& need) const {
  Machines choices = candidates_for(config_, need);
  std::erase_if(choices, [&](const config::Machine* machine) {
    return !loads_.contains(machine) ||
           machine->address.address == need.seats.addresses.at(need.slot).address;
  });
  std::ranges::stable_sort(
      choices, {}, [&](const config::Machine* machine) { return loads_.at(machine).replicas; });
  return choices;
}

Slot Spread::count_group(const std::array<const config::Machine*, kReplicas>& machines) {
  const auto* home = std::ranges::min_element(
      machines, {}, [&](const config::Machine* machine) { return loads_.at(machine).homes; });
  ++loads_.at(*home).homes;
  for (const config::Machine* machine : machines) ++loads_.at(machine).replicas;
  return static_cast<Slot>(home - machines.begin());
}

// Each move lowers the sum of the counts' squares, so a series of them ends.
std::optional<Spread::Move> Spread::next_move(
    const std::vector<Need>& groups, const std::function<bool(const Move&)>& is_possible) const {
  std::map<Ipv4, const config::Machine*> at;
  std::map<std::string, size_t> least;  // In each zone.
  for (const auto& [machine, load] : loads_) {
    at[machine->address.address] = machine;
    size_t& count = least.try_emplace(machine->zone, load.replicas).first->second;
    count = std::min(count, load.replicas);
  }
  std::optional<Move> best;
  size_t best_gap = 1;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const auto from = at.find(groups[group].seats.addresses.at(slot).address);
      if (from == at.end()) continue;
      const size_t count = loads_.at(from->second).replicas;
      if (count <= least.at(from->second->zone) + best_gap) continue;
      Need need = groups[group];
      need.slot = slot;
      for (const config::Machine* to : choices_for(need)) {
        if (count <= loads_.at(to).replicas + best_gap) break;
        if (!is_possible({group, slot, to})) continue;
        best = {group, slot, to};
        best_gap = count - loads_.at(to).replicas;
      }
    }
  }
  return best;
}

}  // namespace understudy::machine
