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
    // Only the primary's are known.
    Duration worked{};  // In all.
    Duration wait_for_turn{};
  };

  // `backup` is empty unless its server runs.
  void look(const Copy& own, const std::optional<Copy>& backup, Instant now);

  State state() const { return state_; }
  // For each moment of work. `is_best` if no backup would take over sooner.
  double rest(bool is_best) const;

 private:
  State state_ = State::kInStep;
  Duration gap_{};
  // It has gained if it is within either bound. A restored copy cannot tell how old its backlog is,
  // and a busy server's entries are fewer and larger.
  double entries_bound_ = 0;
  Duration gap_then_{};
  Index executed_ = 0;
  Instant gained_at_;  // Or changed its state.
  Instant state_began_;
  Duration worked_then_{};
  Duration patience_{};
  // For a turn, since this chase began. No rest is to blame for that much.
  Duration least_wait_{};
  bool clients_queue_ = false;
  double help_ = 0;
};

}  // namespace understudy::replica
