// How upgrades hear of each other once their old replicas have stopped: each answers `status` at
// its replica's address, until the new replica does.
#pragma once

#include <thread>

#include "cli/cluster.h"

namespace understudy::cli {

struct Progress {
  GroupId group = 0;  // Proposed or joined. Zero if the peer says nothing that bears on it.
  bool upgraded = false;
  std::string refusal;  // Why its upgrade is about to give up.
};

// From a replica's status, of either release. Zero if it has none.
GroupId group_id_of(const Json& replica);

// Leaves out those that do not descend from `old_group`, if that is known.
std::array<Progress, kReplicas> ask_progress(const Cluster& cluster, const config::Group& group,
                                             GroupId old_group);

class Announcer {
 public:
  Announcer(const Cluster& cluster, const config::Member& member, Progress progress);
  Announcer(const Announcer&) = delete;
  Announcer& operator=(const Announcer&) = delete;
  ~Announcer();

  void announce(Progress progress);

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::jthread thread_;
};

}  // namespace understudy::cli
