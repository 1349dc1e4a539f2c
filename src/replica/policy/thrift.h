// A reply needs one backup, so only that one is sent each entry at once. The other is sent them in
// batches, which spares it most of its wake-ups and writes, unless a reply is late.
// journal/thrift.md has the figures.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace understudy::replica {

class Thrift {
 public:
  // The backup that stands first in an election starts as the prompt one.
  explicit Thrift(Slot primary)
      : prompt_((primary + 1) % kReplicas), batched_((primary + 2) % kReplicas) {}

  void proposed(Index index, Instant now);
  // Nothing waits for the entries up to `answered`. Each backup has confirmed those up to its
  // place in `confirmed`. Returns the one whose entries may wait, this turn.
  std::optional<Slot> turn(Index answered, const std::array<Index, kReplicas>& confirmed,
                           Instant now);
  Instant deadline() const;

 private:
  struct Proposal {
    Index index;
    Instant at;
  };

  Slot prompt_;
  Slot batched_;
  std::deque<Proposal> unanswered_;
  Instant batch_due_ = kNever;
};

}  // namespace understudy::replica
