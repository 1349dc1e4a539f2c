// A backup's server can gain on the primary's only while that one has nothing to do. This follows
// one backup, and says for how long the primary's server must rest for it.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

// How many moments the primary's server may work for each that it rests for a joiner.
inline constexpr uint32_t kWorkPerRest = 3;

class Chase {
 public:
  enum class State : uint8_t {
    kInStep,   // It is ready, or its server does not run.
    kGaining,  // It is far behind, and its gap shrinks without help, or may yet.
    kHelped,   // The primary's server rests until it is in step.
    kTooSlow,  // It gained nothing even so, and clients need not pay for that.
  };

  struct Copy {
    Index executed = 0;
    Duration lag{};
    bool is_cutting = false;
    Duration worked{};  // In all. Only the primary's is known.
  };

  // `backup` is empty unless its server runs.
  void look(const Copy& own, const std::optional<Copy>& backup, Instant now);

  State state() const { return state_; }
  // For each moment of work. `is_best` if no backup would take over sooner.
  double rest(bool is_best) const;

 private:
  State state_ = State::kInStep;
  Duration gap_{};
  // It has gained if fewer entries than this are left to it. Its lag would not show that, since a
  // restored copy cannot tell how old its backlog is.
  double bound_ = 0;
  Index executed_ = 0;
  Instant since_;  // It last gained, or changed its state.
  Duration worked_then_{};
  Duration patience_{};
};

}  // namespace understudy::replica
