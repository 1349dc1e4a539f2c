// This replica's recent digests, checked against those in the log.
#pragma once

#include <deque>
#include <optional>

#include "base/position.h"

namespace understudy::replica {

class DigestBook {
 public:
  enum class Verdict : uint8_t { kSame, kDifferent, kNotYetRun };

  // A checkpoint's digest was confirmed before it was committed.
  explicit DigestBook(DigestAt checkpoint = {});

  void add_own(DigestAt digest);
  void add_logged(DigestAt digest);
  // Digests logged so far no longer bind this replica.
  void overrule();

  // Digests run on from one entry to the next, so one that was verified covers all before it.
  Verdict compare(DigestAt claim) const;
  DigestAt at(Index index) const;
  DigestAt latest() const { return at(first_ + own_.size() - 1); }

  // The highest logged digest that this replica has matched.
  Index verified() const { return verified_; }
  // The first logged digest that it has not.
  std::optional<Index> diverged_at() const { return diverged_at_; }

 private:
  void verify();

  Index first_;
  std::deque<uint64_t> own_;
  std::deque<DigestAt> logged_;
  Index verified_;
  std::optional<Index> diverged_at_;
};

}  // namespace understudy::replica
