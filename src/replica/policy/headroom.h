// A copy of the server can gain on the primary's only while that one has nothing to do. So while a
// backup is far behind, a busy primary's server rests for a share of the time.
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
  };

  // `backup` is empty unless its server runs.
  void look(Copy own, std::optional<Copy> backup, Instant now);

  bool is_wanted() const { return is_wanted_; }
  // It has had the help, and gained nothing.
  bool backup_is_too_slow() const { return is_too_slow_; }

 private:
  struct Attempt {
    Instant began;
    Index began_at = 0;
    Duration widest_gap{};
    Index most_entries = 0;
  };

  std::optional<Attempt> attempt_;
  bool is_wanted_ = false;
  bool is_too_slow_ = false;
};

}  // namespace understudy::replica
