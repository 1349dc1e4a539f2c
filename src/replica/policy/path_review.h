// Finds a way round a lossy or crawling path between the primary and a gateway. While that path is
// choked, each backup races it to the same gateway, and the primary races it to another gateway. A
// load that merely fills the network chokes it too, but then nobody wins.
#pragma once

#include <map>
#include <set>

#include "link/gateway/choke.h"
#include "replica/group/view.h"

namespace understudy::replica {

class PathReview {
 public:
  PathReview(const GroupView& group, Links& links) : group_(group), links_(links) {}

  // Call it at each review of the replica's role.
  void look(bool may_race, Instant now);
  void echoed(Route route, const link::Trial& trial, Instant now);

  // What peers are told.
  const Paths& paths() const { return paths_; }
  // Whether a backup has won a race against this primary.
  bool is_beaten() const { return is_beaten_; }
  // Whether this primary has a much better path to another gateway, and no backup to that one.
  bool is_outdone(Route route) const { return outdone_.contains(route); }

 private:
  struct Race {
    uint64_t serial = 0;
    uint64_t rate = 0;  // Of the choked path, as the last trial began.
    Instant must_end;
    Duration rest{};
    bool won = false;
    bool won_before = false;
  };

  Chokes measure(Instant now);
  uint64_t measure_log(Instant now);
  Chokes with_reported(const Paths& leaders, Instant now) const;
  void lead(const Chokes& chokes, Instant now);
  bool beats(Route route, uint64_t rate, Instant now);

  GroupView group_;
  Links& links_;
  Paths paths_;
  Epoch epoch_ = 0;
  std::map<Route, link::ChokeMeter> meters_;
  link::ChokeMeter log_meter_;
  link::ChokeMeter load_meter_;  // The same, whether or not entries wait.
  Index sampled_entry_ = 0;
  std::map<Route, Race> races_;
  uint64_t serial_ = 0;
  Instant choked_at_ = Instant::min();
  std::set<Route> outdone_;
  std::map<Route, Instant> missed_at_;
  bool is_beaten_ = false;
};

}  // namespace understudy::replica
