// This replica's recent digests, checked against those in the log.
#pragma once

#include <deque>
#include <optional>

#include "base/position.h"

namespace understudy::replica {

// Where this copy of the server was found to differ from the group's.
struct Divergence {
  Index index = 0;
  bool outvoted = false;  // By peers or gateways, and not by a digest in the log.
};

class DigestBook {
 public:
  enum class Verdict : uint8_t { kSame, kDifferent, kNotYetRun };

  // A checkpoint's digest was confirmed before it was committed.
  explicit DigestBook(DigestAt checkpoint = {});

  void add_own(DigestAt digest);
  void add_logged(DigestAt digest);
  void outvote(Index index) { outvoted_at_ = index; }
  // Neither votes nor the digests logged so far bind this replica any longer.
  void overrule();
  // The last entry that had run then, or 0. A replay from before it would be bound by them again.
  Index overruled_at() const { return overruled_at_; }

  // Digests run on from one entry to the next, so one that was verified covers all before it.
  Verdict compare(DigestAt claim) const;
  DigestAt at(Index index) const;
  DigestAt latest() const { return at(first_ + own_.size() - 1); }

  // The highest logged digest that this replica has matched.
  Index verified() const { return verified_; }
  // Where it was outvoted, or else the first logged digest that it has not matched.
  std::optional<Index> diverged_at() const { return outvoted_at_ ? outvoted_at_ : unmatched_at_; }
  // The same, once.
  std::optional<Divergence> take_divergence();

 private:
  void verify();

  Index first_;
  std::deque<uint64_t> own_;
  std::deque<DigestAt> logged_;
  Index verified_;
  Index overruled_at_ = 0;
  std::optional<Index> unmatched_at_;
  std::optional<Index> outvoted_at_;
  bool divergence_taken_ = false;
};

}  // namespace understudy::replica
