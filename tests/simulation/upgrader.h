// An operator who installs another release and restarts the server, and a fault at a chosen step of
// the group's move to that runtime.
#pragma once

#include "tests/simulation/nemesis.h"

namespace understudy::simulation {

class Upgrader {
 public:
  Upgrader(Cluster& cluster, Nemesis& nemesis) : cluster_(cluster), nemesis_(nemesis) {}

  // Stops that replica, and starts it with that release.
  void roll(ReplicaMachine& replica, const std::string& release);
  // From now on, restarts the server whenever `status` says that this would move it.
  void keep_restarting();
  void strike_at_some_step();
  bool all_run(const std::string& release) const;

 private:
  std::function<bool()> any_step(const ReplicaMachine& replica);

  Cluster& cluster_;
  Nemesis& nemesis_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random;
};

}  // namespace understudy::simulation
