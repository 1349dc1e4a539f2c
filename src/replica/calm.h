// Decides when a replica rests (see base/rest.h). Each says whether it is calm, which means that
// nothing it knows of needs watching, and rests while all three are. So any one wakes the others.
#pragma once

#include "replica/view.h"

namespace understudy::replica {

class Calm {
 public:
  explicit Calm(const ReplicaView& replica) : replica_(replica) {}

  // Something has happened that may be followed by more.
  void disturb(Instant now);
  // Call it every turn. Returns whether to rest.
  bool look(Instant now);
  bool holds() const { return holds_; }

 private:
  bool is_quiet(Instant now) const;

  ReplicaView replica_;
  Instant quiet_since_ = kNever;
  Instant disturbed_until_;
  bool holds_ = false;
};

}  // namespace understudy::replica
