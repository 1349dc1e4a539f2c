// Whether a leader's clients are served: every stage of a request that has work must advance.
#pragma once

#include <array>
#include <optional>

#include "base/position.h"
#include "replica/policy/hold_up.h"

namespace understudy::replica {

struct Progress;

class ServiceWatch {
 public:
  // `distance` is the shortest round trip in which an entry could be committed.
  void look(const Progress& progress, Duration distance, Instant now);

  // The stage that has stood still for longest.
  HoldUp standstill() const;
  Duration without_commit() const { return stages_.front().still.wait; }

 private:
  struct Stage {
    HoldUp still;
    std::optional<uint64_t> at;  // Unless it has no work.
    Duration waited{};
  };

  std::array<Stage, 4> stages_{{{{HoldUp::Cause::kCommit}},
                                {{HoldUp::Cause::kServer}},
                                {{HoldUp::Cause::kRelease}},
                                {{HoldUp::Cause::kLink}}}};
  Instant looked_at_;
};

}  // namespace understudy::replica
