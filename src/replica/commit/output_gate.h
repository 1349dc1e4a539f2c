// Decides which of a primary's output may leave, so that no replica ever contradicts a client.
//
// Nothing leaves until older epochs are fenced off and this copy of the server has reproduced all
// that they may have sent. After that, a committed entry's output leaves once a backup has computed
// the same digest and two replicas have it on disk or, failing that, once the digest is committed.
// A primary that is in doubt, or that a backup contradicts, has only the first way.
#pragma once

#include <string>
#include <vector>

#include "replica/commit/agreement.h"
#include "replica/commit/claims.h"
#include "replica/commit/effects.h"
#include "replica/commit/fence.h"

namespace understudy::replica {

class OutputGate {
 public:
  // This replica's copy of the server, at each turn.
  struct Copy {
    bool sound = false;
    Duration lag{};
    Index stored = 0;             // The last entry whose digest is on this replica's disk.
    std::optional<Index> exited;  // The entry in which it did, while it is down.
    bool exit_is_explained = false;
    Index checkpoint = 0;  // Where a replay would begin.
    bool has_restored_it = false;
    Specimen specimen;
  };

  // `own` is what this replica would say in a vote.
  OutputGate(const GroupView& group, const LogSurvey& survey, Effects& effects, const VoteNote& own,
             Instant now);

  void peer_reported(Slot peer, const Digests& report);
  void peer_link_changed(Slot peer) { agreement_.forget(peer); }

  // If this copy differs from the group's, it marks it as outvoted and releases nothing.
  void turn(const Copy& copy, Instant now);
  Instant deadline(Instant now) const;
  // For those who run jobs, in order.
  std::optional<runtime::FromJob> take_job_reply();

  // Whether everything in the connection table, inherited output included, may be sent.
  bool open() const { return cleared_ && released_.index >= must_confirm_; }
  // Whether the server has exited here, and no other replica has seen that yet.
  bool exit_is_unconfirmed() const;
  // Whether only another life of this copy can show if that exit is the server's own doing.
  bool needs_replay(Instant now) const;
  DigestAt released() const { return released_; }
  // Why it releases nothing, if that may need an operator.
  const std::string& obstacle() const { return obstacle_; }
  // Whether that is a doubt, with which no successor would do better.
  bool stalls_in_doubt() const { return cleared_ && !obstacle_.empty(); }
  // Whether a backup has replayed for that doubt, and still dissents.
  bool differs_from_a_replay() const;
  // Whether this copy has just been shown to be as right as any.
  bool stands() const { return stands_; }
  // The group's, with what digests have shown here.
  const Doubts& doubts() const { return doubts_; }
  // Where no backup could reproduce this copy.
  const std::optional<Index>& unmatched_at() const { return unmatched_at_; }

  // When output will have waited so long for a backup that its digest must be logged instead.
  Instant vouch_at(Instant now) const;
  // Gateways tell the next primary what clients have seen, and nobody does that for a job's caller.
  // So its replies leave only under a logged digest. This says whether one should be logged now.
  bool callers_wait() const;
  // The digest to put in the entry being proposed, if any. Backups check themselves against these,
  // and checkpoints wait for them.
  std::optional<DigestAt> take_digest_to_log(Instant now);

  // Releases nothing more until that entry has run: an Abandon in it may undo what runs meanwhile.
  void hold_until_run(Index index) { hold_until_ = index; }
  // Drops all claims and digests of earlier primaries, and stays shut until that entry is
  // confirmed.
  void overrule(Index index);

 private:
  enum class Corroboration : uint8_t { kNone, kPeer, kReplay };

  // Where a life of a backup's server first differed from this one.
  struct Dissent {
    DigestAt digest;
    Specimen specimen;
    Instant heard;
  };

  struct SlowEntry {
    Index index = 0;
    Duration took{};
  };

  bool may_release() const { return cleared_ && copy_.sound && effects_.executed() >= hold_until_; }
  Index settled() const {
    return std::max({logged_, released_.index, seen_by_clients_, agreement_.matched()});
  }
  std::optional<Index> try_to_clear(Instant now);
  bool is_in_doubt() const { return doubts_.has(group_.settings.slot); }
  bool is_overruling() const { return overruled_ && !open(); }
  bool confirms(const Specimen& backup, Instant now) const;
  Slots voiceless(Instant now) const;
  void collect_dissents(Instant now);
  std::optional<Index> outvoted_at() const;
  bool is_acquitted() const;
  bool is_the_last_copy(Instant now) const;
  bool awaits_third(const Dissent& dissent, Instant now) const;
  void weigh_dissents(Instant now);
  bool may_vouch() const;
  Corroboration awaited_corroboration(Instant now) const;
  Instant waits_since() const;
  Duration patience(Instant now) const;

  GroupView group_;
  const LogSurvey& survey_;
  Effects& effects_;
  Epoch epoch_;
  Copy copy_;
  Agreement agreement_;
  std::array<std::optional<Specimen>, kReplicas> specimens_;  // As of each one's last report.
  std::vector<Dissent> dissents_;                             // About entries that are not settled.
  Doubts doubts_;
  bool stands_ = false;
  Fence fence_;
  std::vector<Claim> claims_;
  bool overruled_ = false;
  bool cleared_ = false;
  Instant cleared_at_;
  Index must_confirm_;
  Index seen_by_clients_ = 0;  // From earlier primaries.
  Index hold_until_ = 0;
  DigestAt released_;
  SlowEntry slowest_;  // Of those whose output still waits.
  Index logged_ = 0;
  Instant logged_at_;
  std::string obstacle_;
  std::optional<Index> unmatched_at_;
};

}  // namespace understudy::replica
