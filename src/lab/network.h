// The lab's network: a namespace per machine, each wired to one router, which has no other link.
// Faults happen in the router, so a machine learns of them only as it would on a real network.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "lab/delay_line.h"
#include "lab/plan.h"

namespace understudy::lab {

// One direction of traffic. An empty name stands for every machine.
struct Link {
  std::string from;
  std::string to;

  bool operator<(const Link& other) const {
    return std::tie(from, to) < std::tie(other.from, other.to);
  }
};

struct Impairment {
  bool cut = false;
  Duration delay{};
  double loss_percent = 0;
};

struct Faults {
  std::map<Link, Impairment> links;
  std::set<std::string> crashed;
  // The router's own connections to these are refused, so that `status` need not wait for them.
  std::set<std::string> paused;
};

class Network {
 public:
  // The calling thread's network namespace becomes the router.
  explicit Network(const Plan& plan);

  // Also knows the router.
  const Fd& namespace_of(const std::string& machine) const { return namespaces_.at(machine); }
  std::vector<int> all_namespaces() const;

  // Gives the machine a network stack that remembers no connection.
  void reboot(const Machine& machine);

  // Replaces all faults in one step.
  void apply(const Faults& faults);

  // Spreads clients' flows over these gateways.
  // For each address or network.
  void route_through(const std::map<std::string, Words>& gateways);

 private:
  void attach(const std::vector<Machine>& machines);
  std::string wire_commands(const Machine& machine) const;
  void configure(const Machine& machine, Family family) const;
  std::string match_for_drop(const Link& link, Family family) const;
  std::string match_for_delay(const Link& link, Family family) const;
  std::string rules_for(const Faults& faults, Family family);
  int delay_mark(Duration delay);

  const Plan& plan_;
  std::map<std::string, Fd> namespaces_;
  std::map<Duration, int> delay_marks_;
  std::vector<std::unique_ptr<DelayLine>> delay_lines_;
};

}  // namespace understudy::lab
