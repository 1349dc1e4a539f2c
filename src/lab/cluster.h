// The lab's machines as its supervisor runs them: their processes, and what can befall them.
#pragma once

#include "lab/control.h"
#include "lab/network.h"

namespace understudy::lab {

class Cluster {
 public:
  // Builds the network, and starts every node.
  explicit Cluster(const Plan& plan);
  // Kills every process in the lab.
  ~Cluster();

  const Network& network() const { return network_; }
  Json describe();

  // A program or an environment that is not empty applies to this start alone.
  void start(const Words& names, const Path& program, const Words& environment);
  void stop(const Words& names);
  void crash(const Words& names);
  void wipe(const Words& names);
  void pause(const Words& names);
  void resume(const Words& names);

  void cut(const std::vector<Link>& links);
  void shape(const std::vector<Link>& links, Duration delay, double loss_percent);
  // With no links, heals all.
  void heal(const std::vector<Link>& links);
  void route_through(const Words& gateways, const Words& standby);

  void reap_children();

 private:
  void launch(const Machine& machine, const Path& program, const Words& environment);
  void await_gateway(const std::string& name);
  std::vector<int> namespaces_of(const Words& names) const;
  std::string_view state_of(const Machine& machine) const;
  Words next_hops(const Words& chosen, const Words& standby) const;
  void update_route();

  const Plan& plan_;
  Network network_;
  Faults faults_;
  std::map<std::string, pid_t> running_;
  Words chosen_gateways_;
  Words standby_gateways_;
};

}  // namespace understudy::lab
