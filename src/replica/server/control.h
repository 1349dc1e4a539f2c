// The primary's care of the server: starts it, and starts it again after an exit or on request.
// In between it may move the group to another runtime. All of it takes effect through the log.
#pragma once

#include <map>
#include <vector>

#include "replica/group/view.h"
#include "replica/policy/rationing.h"
#include "replica/policy/volume_watch.h"
#include "replica/server/lifecycle.h"

namespace understudy::replica {

class ServerControl {
 public:
  // The runtime must be up for as long as this lasts.
  ServerControl(const GroupView& group, const ServerLifecycle& server, const Runtime& runtime,
                Host& host, Instant now);

  // Both throw if the server cannot be run as configured, and then leave it running. The first
  // logs a Stop, once for each `request`, and returns how long it should be given.
  // Like any other that ends, it is then started again. The second does not wait for that.
  Duration request_stop(uint64_t request, bool may_move, Instant now);
  // Either moves the group to a runtime that waits, if it `may_move`.
  void request_kill(bool may_move, Instant now);
  // Call it every turn until the server has started again. That kills it after its `stop_timeout`.
  void restart_after_outage(Instant now);
  // Whether the log shows just that many starts of the server, and no other is on its way.
  bool rests_at(uint64_t starts) const;
  void request_reload(int32_t signal);
  // Returns what the caller is to hear at once.
  std::optional<runtime::FromJob> tell_job(runtime::ToJob message);
  bool has_callers() const { return !callers_.empty(); }
  void add_control(runtime::Control control) { controls_.push_back(std::move(control)); }

  // `confirmed`: the server's state, running or exited, is known to be the group's. A kill does
  // not wait for that, because a spinning server is never confirmed.
  void turn(bool confirmed, Instant now);
  bool has_controls() const { return !controls_.empty(); }
  // Whether one of them must not wait for the server, as input does.
  bool has_urgent_control() const;
  // For the entry that will have this index.
  std::vector<runtime::Control> take_controls(Index index, Instant now);

  // From the first Retire until the Switch, or until that is given up.
  bool is_moving() const { return moving_since_ && last_start_ != kUnproposed; }
  // Once two checkpoints follow the server's end, no replay on the way to it can fail by the
  // server's doing. It must be logged at once. The next runtime knows no jobs, so it also waits
  // until their callers have taken what is left.
  std::optional<runtime::Switch> take_switch(Instant now);
  // Whether the log has a Switch, so that further entries are the next program's.
  bool has_switched() const { return has_switched_ || server_.survey().switch_at(); }

  // Whether this primary was the first to start the server.
  bool founded() const { return founded_; }
  const std::string& obstacle() const { return obstacle_; }

 private:
  static constexpr Index kUnproposed = UINT64_MAX;

  // Throws if it cannot be run as configured, or if a peer's host objects to a new data folder.
  ServerSpec describe_server();
  bool should_move(Instant now) const;
  void begin_move(Instant now);
  bool goes_on_moving(Instant now);
  void give_up_move(const std::string& why);
  std::array<uint64_t, 4> draw_seed();
  std::optional<runtime::CpuProfile> choose_cpu(Instant now) const;
  HostRooms host_rooms() const;
  void kill_if_out_of_memory();
  void start(ServerSpec server, runtime::CpuProfile cpu, Instant now);
  void start_if_down(Instant now);
  void note_obstacle(const Error& error, Instant now);
  void kill_and_start(Instant now);

  GroupView group_;
  const ServerLifecycle& server_;
  const Runtime& runtime_;
  Host& host_;
  const Execution& execution_;
  Instant since_;
  std::vector<runtime::Control> controls_;
  // The server's state says nothing until this entry has run.
  Index last_start_;
  bool founded_ = false;
  bool exit_noted_ = false;
  Backoff starts_{100ms, 5s};
  std::optional<ServerSpec> restart_;   // To start in place of the one that is to be killed.
  std::map<uint64_t, Duration> stops_;  // Each request since the last start, and its timeout.
  std::optional<Duration> kill_at_;     // By the server's monotonic clock.
  bool move_is_wanted_ = false;         // Before the log says so.
  bool move_has_failed_ = false;
  bool has_switched_ = false;
  std::optional<Instant> moving_since_;
  std::map<runtime::JobId, Instant> callers_;  // When each was last heard; kNever in this turn.
  Instant reseeded_;
  uint64_t points_logged_ = 0;  // Of those that this runtime has proposed.
  VolumeWatch volume_{group_, host_};
  Rationing rationing_;
  std::optional<Destinations> outbound_;  // As this primary last logged it.
  std::string obstacle_;
};

}  // namespace understudy::replica
