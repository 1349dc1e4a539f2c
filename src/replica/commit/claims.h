// The digests on which output may have left, as far as this replica knows. Its votes carry them,
// and the replica that it elects must reproduce them.
#pragma once

#include <array>
#include <utility>
#include <vector>

#include "replica/commit/digest_book.h"
#include "replica/group/log_survey.h"
#include "replica/group/view.h"

namespace understudy::replica {

class Claims {
 public:
  // A report covers earlier ones from the same life of the runtime, because digests run on. But an
  // entry that is not committed may be lost, so each of those has a claim of its own.
  void reported(std::vector<Claim> run) { reported_ = std::move(run); }
  void released(Claim claim);
  void add(Claim claim);
  // A logged digest binds every replica, and covers the claims before it.
  void verified(Index index);

  // `counts`: this replica may vote, and so has forgotten none of its own.
  void peer_said(Slot slot, const Condition& peer, bool counts);
  // Its next words may come from a process that has forgotten its last.
  void peer_lost(Slot slot) { keep_borrowed(slot); }
  // Only for a gateway of this group.
  void gateway_said(const Stamp& stamp, bool has_leader);

  // The next life may compute something else, so its reports must not replace this one's.
  void end_life();
  // Call these before the life ends.
  void diverged(Divergence divergence) { divergence.outvoted ? end_life() : retract(); }
  void runtime_failed(const runtime::Failed& failure);

  // Whether any was added since the last take_news().
  bool has_news() const { return has_news_; }
  bool take_news() { return std::exchange(has_news_, false); }
  Claim last_released() const { return released_; }
  std::vector<Claim> all() const;

 private:
  // The present life's reports are known to have released nothing that the log does not cover.
  void retract() { reported_.clear(); }

  void keep_borrowed(Slot slot);

  std::vector<Claim> reported_;
  Claim released_;
  std::vector<Claim> others_;
  // What each peer last said, which covers what it said before on the same link.
  std::array<std::vector<Claim>, kReplicas> borrowed_;
  Claim stamp_;         // The latest that was added for a gateway. It covers the earlier ones.
  Index verified_ = 0;  // In the present life.
  bool has_news_ = false;
};

// What this replica would tell the one that it elects.
VoteNote vote_note(const Claims& claims, const GatewayRoster& gateways, Instant now);

// Whether a replica's claim binds this leader. It may be a digest that never let any output leave.
bool may_have_released(const GroupView& group, const LogSurvey& survey, Claim claim);

// On a leader: the digests on which output may have left, beyond those in the log.
std::vector<DigestAt> unlogged_output(const GroupView& group, const LogSurvey& survey,
                                      const Claims& own);

}  // namespace understudy::replica
