// A copy of the server can gain on the primary's only while that one has nothing to do. So while a
// backup is far behind and does not gain by itself, the primary's server rests for a share of the
// time.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

// How many moments the primary's server may work for each that it rests.
inline constexpr uint32_t kWorkPerRest = 3;

// For one backup.
class Headroom {
 public:
  struct Copy {
    Index executed = 0;
    Duration lag{};
    bool is_cutting = false;
    Duration worked{};  // In all. Only the primary's is known.
  };

  // `backup` is empty unless its server runs.
  void look(Copy own, std::optional<Copy> backup, Instant now);

  bool is_wanted() const { return is_wanted_; }
  // The part of its lag that a cut caused. That passes, so it is no sign of a slow machine.
  Duration excused() const { return excused_; }
  // It has had the help, and gained nothing.
  bool backup_is_too_slow() const { return is_too_slow_; }

 private:
  // A stretch of time with or without help, and how far behind the backup began it.
  struct Trial {
    Instant began;
    Duration length{};
    Index began_at = 0;
    Duration gap{};
    Index entries = 0;
    Duration worked{};
  };

  std::optional<Trial> trial_;
  Instant needs_help_until_ = Instant::min();  // One that has lately needed it gets it at once.
  Instant looked_at_;
  Duration excused_{};
  bool is_wanted_ = false;
  bool is_too_slow_ = false;
};

}  // namespace understudy::replica
