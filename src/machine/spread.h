// The choices of the commands that see the whole fleet: `init`, `retire` and `balance`.
#pragma once

#include <map>

#include "machine/policy.h"

namespace understudy::machine {

// The machines that may be given replicas, and how many each has.
class Spread {
 public:
  explicit Spread(const config::Config& config) : config_(config) {}

  void add(const config::Machine& machine, size_t replicas, size_t homes);
  void count_move(const config::Machine* from, const config::Machine& to);

  // The emptiest first. For a new group, `need` has the addresses that are chosen so far.
  Machines choices_for(const Need& need) const;
  // Counts a new group in, and returns the slot whose machine leads the fewest.
  Slot count_group(const std::array<const config::Machine*, kReplicas>& machines);

  struct Move {
    size_t group = 0;
    Slot slot = 0;
    const config::Machine* to = nullptr;
  };
  // The move within a zone that evens the counts most, of those that `is_possible`.
  std::optional<Move> next_move(const std::vector<Need>& groups,
                                const std::function<bool(const Move&)>& is_possible) const;

 private:
  struct Load {
    size_t replicas = 0;
    size_t homes = 0;
  };

  const config::Config& config_;
  std::map<const config::Machine*, Load> loads_;
};

}  // namespace understudy::machine
