#include "config/placement.h"

#include <map>
#include <set>

namespace understudy::config {
namespace {

// Each group goes to the emptiest machine that it can reach, itself or by a chain of other groups
// that each move to another of their replicas. That keeps the spread optimal.
class Placement {
 public:
  explicit Placement(const std::vector<Group>& groups) : slots_(groups.size()) {
    std::map<Ipv4, size_t> numbers;
    for (const Group& group : groups) {
      std::array<size_t, kReplicas>& machines = machines_.emplace_back();
      for (Slot slot = 0; slot < kReplicas; ++slot) {
        const Ipv4 host = group.replicas.at(slot).address.address;
        machines.at(slot) = numbers.try_emplace(host, numbers.size()).first->second;
      }
    }
    led_.resize(numbers.size());
    for (size_t group = 0; group < groups.size(); ++group) {
      if (!groups[group].is_placed) place(group);
    }
  }

  const std::vector<Slot>& slots() const { return slots_; }

 private:
  struct Move {
    size_t group = 0;
    Slot to = 0;
  };

  void place(size_t newcomer) {
    std::vector<std::optional<Move>> reached_by(led_.size());
    std::vector<size_t> reached;
    const auto explore = [&](size_t group) {
      for (Slot slot = 0; slot < kReplicas; ++slot) {
        const size_t machine = machines_[group].at(slot);
        if (reached_by[machine]) continue;
        reached_by[machine] = Move{group, slot};
        reached.push_back(machine);
      }
    };
    explore(newcomer);
    size_t emptiest = reached.front();
    for (size_t next = 0; next < reached.size();) {
      const size_t machine = reached[next++];
      if (led_[machine].size() < led_[emptiest].size()) emptiest = machine;
      for (const size_t group : led_[machine]) explore(group);
    }
    for (size_t machine = emptiest;;) {
      const auto [group, to] = reached_by[machine].value();
      led_[machine].insert(group);
      machine = machines_[group].at(slots_[group]);
      slots_[group] = to;
      if (group == newcomer) return;
      led_[machine].erase(group);
    }
  }

  std::vector<std::array<size_t, kReplicas>> machines_;  // Of each group.
  std::vector<Slot> slots_;
  std::vector<std::set<size_t>> led_;  // By each machine.
};

}  // namespace

std::vector<Slot> spread_primaries(const Config& config) {
  return Placement(config.groups).slots();
}

Places places_in(const Group& group) {
  Places places;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    places.at(slot) = {group.replicas.at(slot).name, group.replicas.at(slot).address};
  }
  return places;
}

}  // namespace understudy::config
