// Whether a leader's clients are served: every stage of a request that has work must advance.
#pragma once

#include <array>
#include <optional>

#include "base/position.h"
#include "replica/policy/verdict.h"

namespace understudy::replica {

struct Progress;

struct HoldUp {
  Cause cause = Cause::kServer;
  Duration wait{};
};

class ServiceWatch {
 public:
  // `distance` is the shortest round trip in which an entry could be committed.
  void look(const Progress& progress, Duration distance, Duration awake);

  // The stage that has stood still for longest.
  HoldUp standstill() const;
  Waits waits() const;
  Duration without_commit() const { return stages_.front().still.wait; }
  // The group is then as good as without a majority, though its replicas may hear each other.
  bool commits_have_stopped() const { return has_stopped(stages_.front()); }
  // Whether that or any other stage has. Clients can then do nothing in time.
  bool is_outage() const;
  bool only_the_server_has_stopped() const;

 private:
  struct Stage {
    HoldUp still;
    std::optional<uint64_t> at;  // Unless it has no work.
    Duration waited{};
  };

  bool has_stopped(const Stage& stage) const;

  std::array<Stage, 4> stages_{
      {{{Cause::kCommit}}, {{Cause::kServer}}, {{Cause::kRelease}}, {{Cause::kLink}}}};
  uint64_t next_bytes_ = 0;
};

}  // namespace understudy::replica
