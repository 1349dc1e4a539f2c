// Which gateways may carry output while the set of gateways changes.
//
// A replica that restarts believes any set whose members all bear a stamp that names it. So before
// a new gateway reveals anything, no earlier set may be left in that state: one member of each has
// a later stamp, or all three disks know that those stamps are void. The change is then *settled*,
// and only then do stamps name the new set.
#pragma once

#include <vector>

#include "base/position.h"
#include "tcp/stack.h"

namespace understudy::replica {

// The latest set of gateways that a primary has had. This is a stored format.
struct Roster {
  RosterVersion version;
  bool settled = false;
  std::vector<tcp::Route> routes;
  // Those that are also in every set that may be the last one settled.
  std::vector<tcp::Route> admitted;

  bool operator==(const Roster&) const = default;
};

class Admission {
 public:
  const Roster& roster() const { return roster_; }
  bool admits(tcp::Route route) const;

  // From this replica's disk, a peer or a gateway. It keeps the later one.
  void learn(const Roster& roster);
  // On the primary of `epoch`, whose file lists these, in order.
  void propose(const std::vector<tcp::Route>& routes, Epoch epoch);
  // `disks` hold the roster, the primary's among them. Two let every later primary know of it.
  void weigh(int disks, bool admitted_one_is_stamped);

 private:
  Roster roster_;
  std::vector<tcp::Route> admitted_before_;  // As of before this primary's unsettled changes.
};

}  // namespace understudy::replica
