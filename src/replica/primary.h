// The duties of a replica that leads the log and whose server runs: it alone writes entries, and
// once its output gate opens it alone talks to clients.
#pragma once

#include <optional>

#include "replica/commit/output_gate.h"
#include "replica/gateway_traffic.h"
#include "replica/policy/headroom.h"
#include "replica/policy/thrift.h"
#include "replica/server/supervisor.h"

namespace understudy::replica {

class Primary {
 public:
  // `own` is what this replica would say in a vote.
  Primary(const GroupView& group, log::Node& node, Keeper& keeper, Environment& environment,
          const VoteNote& own, Instant now);
  ~Primary();
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  // `stored` is the last entry whose digest is on this replica's disk.
  void turn(Index stored, Instant now);
  Instant deadline(Instant now) const;

  // Ends every connection, and makes this copy of the server the group's whatever it contradicts.
  void overrule(Instant now);
  // Whether the server has run the whole log.
  bool can_overrule() const;

  Epoch epoch() const { return epoch_; }
  bool serving() const { return traffic_.has_value(); }
  // Whether the server is being held back for a backup's sake.
  bool rests() const { return work_per_rest_ != 0; }
  // Null until it serves.
  GatewayTraffic* traffic() { return traffic_ ? &*traffic_ : nullptr; }
  OutputGate& gate() { return gate_; }
  const GroupClock& clock() const { return clock_; }
  Supervisor& supervisor() { return supervisor_; }

 private:
  void release_output(Index stored, Instant now);
  void make_headroom(Instant now);
  bool may_propose() const;
  bool someone_lags(Instant now) const;
  Instant wanted_at(Instant now) const;
  Instant allowed_at(Instant now) const;
  Index propose(const tcp::Events& events, Instant now);

  GroupView group_;
  log::Node& node_;
  Keeper& keeper_;
  Environment& environment_;
  Execution& execution_;
  Epoch epoch_;
  Index inherited_;  // The log's end when these duties began.
  OutputGate gate_;
  Supervisor supervisor_;
  std::optional<GatewayTraffic> traffic_;
  GroupClock clock_;
  Thrift thrift_;
  Headroom headroom_;
  uint32_t work_per_rest_ = 0;
  Instant last_proposal_;
  Instant ran_all_at_;  // When the server first had no entry left, after the last proposal.
};

}  // namespace understudy::replica
