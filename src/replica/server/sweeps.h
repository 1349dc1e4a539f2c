// Compares the replicas' memory, and notes who is then agreed, in doubt or outvoted.
//
// The leader names an entry, after which it and one or both backups each hash all of their memory.
// It does so for each image that it borrows, to end a doubt, to give a rebuilt replica its own
// vote, and when fewer than two running replicas have an agreed checkpoint.
#pragma once

#include "replica/policy/backoff.h"
#include "replica/server/own_memory.h"

namespace understudy::replica {

// Somebody waits for such a sweep, so it has next to no room in which to linger.
inline constexpr uint64_t kRoomOfAHurriedSweep = 100;

class Sweeps {
 public:
  Sweeps(const GroupView& group, const Environment& environment, OwnMemory& memory)
      : group_(group), environment_(environment), memory_(memory) {}

  // On a leader. Each returns what this replica must then do too.
  Appointment appoint(Slots backups, uint64_t log_room);
  std::optional<Appointment> begin_if_needed(uint64_t log_room, Instant now);

  // On any replica, just after the appointed entry.
  void begin(const Appointment& appointment);
  void swept(const runtime::Swept& said);
  // Once the appointed sweep is over, it returns whether all took part and had the same memory.
  std::optional<bool> turn(Instant now);
  // Tells the memory if its last sweep has passed. That must come before OwnMemory::turn(), in
  // which a copy takes its source's old doubts for its own again.
  void take_verdict();
  // A cut or the end of the runtime has ended the sweep.
  void give_up();
  // The last one says nothing of the present checkpoint.
  void forget() { last_.reset(); }
  void runtime_restored() {
    forget();
    repeats_.forgive();
  }

  const std::optional<SweepNews>& own() const { return own_; }
  bool is_running() const { return own_ && !own_->hash; }
  // If so, it is not ready until a sweep has cleared it or its source.
  bool one_copies(Instant now) const;
  bool is_awaited() const { return check_.has_value(); }
  // Where another copy was shown to be right, and this life of the server differed from it.
  std::optional<Index> outvoted_at() const;
  uint64_t differences() const { return differences_; }

 private:
  // A leader's sweep, until it is compared.
  struct Check {
    Slots backups = 0;
    Index after = 0;
  };

  struct Result {
    Specimen specimen;
    uint64_t hash = 0;
  };

  Slots partners(Instant now) const;
  void judge(const std::vector<Result>& results);

  GroupView group_;
  Environment environment_;
  OwnMemory& memory_;
  std::optional<SweepNews> own_;
  std::optional<runtime::Swept> last_;
  std::optional<Check> check_;
  Instant rested_at_;
  // Memory that stays in doubt must not keep the server sweeping, while the same copies run.
  Backoff repeats_{1s, 1min};
  Slots running_ = 0;
  uint64_t differences_ = 0;
};

}  // namespace understudy::replica
