#include "replica/commit/output_gate.h"

#include <algorithm>

#include "base/codec.h"
#include "replica/group/twins.h"

namespace understudy::replica {
namespace {

using Verdict = DigestBook::Verdict;

constexpr Duration kLoggingInterval = 50ms;
// How long output waits for a backup's digest before the primary logs its own.
constexpr Duration kWaitForDigest = 10ms;
// The same, when one backup has differed and the other could break the tie.
constexpr Duration kWaitInDispute = 300ms;
// The same, when a sweep has found that memory may be wrong here.
constexpr Duration kWaitInDoubt = 1s;
// A backup that lags by this much more than the primary is not worth waiting for even then.
constexpr Duration kUsefulLag = 100ms;
// Checkpoints wait for logged digests, even when there is no output.
constexpr Duration kLongestUnlogged = 1500ms;

std::string describe_tie(Index entry) {
  return fmt::format(
      "in log entry {} the server used memory that differs between two replicas, and no third copy "
      "has shown which is right. If none catches up, test both machines' memory. `understudy "
      "restart --force` resets all connections and keeps the primary's files",
      entry);
}

}  // namespace

OutputGate::OutputGate(const GroupView& group, const LogSurvey& survey, Effects& effects,
                       const VoteNote& own, Instant now)
    : group_(group),
      survey_(survey),
      effects_(effects),
      epoch_(group.node.epoch()),
      must_confirm_(group.node.last().index),
      logged_at_(now) {
  for (const VoteNote& note : {own, decode_note<VoteNote>(group.node.vote_note())}) {
    fence_.add(note.leases, now);
    claims_.insert(claims_.end(), note.claims.begin(), note.claims.end());
  }
  effects_.hold_output(must_confirm_);
}

void OutputGate::peer_reported(Slot peer, const Digests& report) {
  if (report.epoch != epoch_ || !group_.node.is_current(peer, report.from)) return;
  agreement_.add(peer, report.first, report.digests);
}

void OutputGate::overrule(Index index) {
  overruled_ = true;
  cleared_ = false;
  must_confirm_ = index;
  agreement_ = {};
  effects_.digests().overrule();
  effects_.job_replies().clear();
}

void OutputGate::turn(const Copy& copy, Instant now) {
  copy_ = copy;
  if (!copy_.sound || effects_.executed() < hold_until_) return;
  std::optional<Index> outvoted = cleared_ ? std::nullopt : try_to_clear(now);
  if (cleared_) {
    agreement_.compare(effects_.digests(), twin_in_dispute());
    outvoted = weigh_dissent(now);
    tied_at_ = outvoted ? std::nullopt : find_tie(now);
    obstacle_ = tied_at_ ? describe_tie(*tied_at_) : "";
  }
  copy_.sound = !outvoted;
  if (outvoted) effects_.digests().outvote(*outvoted);
  if (!may_release()) return;
  const Index stored = std::min(agreement_.on_two_disks(copy_.stored), effects_.committed());
  const Index confirmed = std::max(stored, effects_.digests().verified());
  if (confirmed > released_.index) {
    released_ = effects_.digests().at(confirmed);
    effects_.release_through(confirmed, now);
  }
}

std::optional<runtime::FromJob> OutputGate::take_job_reply() {
  auto& replies = effects_.job_replies();
  if (!may_release() || replies.empty() || replies.front().first > effects_.digests().verified()) {
    return std::nullopt;
  }
  runtime::FromJob reply = std::move(replies.front().second);
  replies.pop_front();
  return reply;
}

bool OutputGate::callers_wait() const {
  return std::ranges::any_of(effects_.job_replies(), [this](const auto& reply) {
    return reply.first > logged_ && reply.first <= released_.index;
  });
}

// The inherited log must be committed, since only then do the digests in it bind this copy.
std::optional<Index> OutputGate::try_to_clear(Instant now) {
  if (now < fence_.closes_at(group_.gateways, group_.node.epoch()) ||
      std::min(effects_.executed(), effects_.committed()) < must_confirm_) {
    return std::nullopt;
  }
  const DigestBook& book = effects_.digests();
  const auto differs = [&](DigestAt digest) {
    return !overruled_ && book.compare(digest) == Verdict::kDifferent;
  };
  for (const auto& [route, gateway] : group_.gateways.all()) {
    const DigestAt seen = gateway.report.stamp.released;
    const bool is_given_up = age_of(gateway.report.epoch) < age_of(epoch_);
    if (gateway.report.group == group_.node.group() && !is_given_up && differs(seen))
      return seen.index;
  }
  for (const Claim claim : claims_) {
    if (claim.digest.index <= book.verified() || !differs(claim.digest) ||
        !may_have_released(group_, survey_, claim)) {
      continue;
    }
    obstacle_ = fmt::format(
        "two copies of the server differ at log entry {}, and without every gateway it is unknown "
        "which one clients saw. Bring the gateways back; if one has restarted, `understudy restart "
        "--force` resets all connections and keeps the primary's files",
        claim.digest.index);
    return std::nullopt;
  }
  cleared_ = true;
  cleared_at_ = now;
  obstacle_.clear();
  return std::nullopt;
}

// A backup and an unchecked copy of it have one vote, which beats a leader that has lost a dispute.
bool OutputGate::yields_to(Slot dissenter, Instant now) const {
  int votes = 0;
  bool has_copy = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const bool is_copy = copies_a_backup(group_, slot, peer);
    votes += peer.health.sound && !is_copy;
    has_copy |= is_copy;
  });
  if (dispute_in(group_.peers.compared())) {
    return arbiter(now) == dissenter || (votes == 2 && agreement_.outvoted_at());
  }
  if (agreement_.outvoted_at() && !has_copy) return true;
  return votes == 1 && group_.is_in_doubt(group_.settings.slot) && !group_.is_in_doubt(dissenter);
}

// The replica that has no part in the dispute, unless it has one vote with one that has.
std::optional<Slot> OutputGate::arbiter(Instant now) const {
  const Dispute dispute = *dispute_in(group_.peers.compared());
  if (copy_.twin || unchecked_peer(group_, now)) return std::nullopt;
  if (dispute.judge == dispute.doubted) return std::nullopt;  // 0.5.0 did not say who led.
  const Slot third = kReplicas - dispute.judge - dispute.doubted;
  const bool is_heard = third == group_.settings.slot || group_.peers.find(third, now);
  return is_heard ? std::optional(third) : std::nullopt;
}

// What is already logged or released stands, whoever disagrees with it.
std::optional<DigestAt> OutputGate::open_dissent(Slot backup) const {
  const std::optional<DigestAt>& dissent = agreement_.dissent(backup);
  return dissent && dissent->index > settled() && !overruled_ ? dissent : std::nullopt;
}

std::optional<Index> OutputGate::weigh_dissent(Instant now) const {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const std::optional<DigestAt> dissent = open_dissent(slot);
    if (dissent && (yields_to(slot, now) || exit_is_unconfirmed())) return dissent->index;
  }
  return std::nullopt;
}

std::optional<Slot> OutputGate::twin_in_dispute() const {
  return copy_.twin && may_be_wrong() ? copy_.twin : std::nullopt;
}

bool OutputGate::may_be_wrong() const {
  return dispute_in(group_.peers.compared()) || group_.is_in_doubt(group_.settings.slot) ||
         (copy_.twin && group_.is_in_doubt(*copy_.twin));
}

// Copies that had the same memory may differ by chance, and then any of them will do. So it does
// if no two agree. But of two whose memory was known to differ, one is wrong.
// The tie outlasts the dissenter and the leader that saw it.
std::optional<Index> OutputGate::find_tie(Instant now) const {
  if (overruled_ || !may_be_wrong() || no_two_agree(group_.peers.compared())) return std::nullopt;
  const bool is_open = dispute_in(group_.peers.compared()).has_value();
  if (is_open && arbiter(now) == group_.settings.slot) return std::nullopt;
  const auto first = open_dissent((group_.settings.slot + 1) % kReplicas);
  const auto second = open_dissent((group_.settings.slot + 2) % kReplicas);
  if (first && second && first->index == second->index && first != second) return std::nullopt;
  if (const Index known = last_tie(group_.peers.compared());
      known > std::max(settled(), survey_.vouched()) && known <= effects_.executed()) {
    return known;
  }
  const auto dissent = first ? first : second;
  return is_open && dissent ? std::optional(dissent->index) : std::nullopt;
}

bool OutputGate::exit_is_unconfirmed() const {
  return copy_.exited && *copy_.exited > std::max(released_.index, effects_.digests().verified());
}

// A crash may be this machine's doing, so an exit waits for a second witness if there can be one.
// Peers that wait for this copy's checkpoint cannot be, since that follows the exit. If their
// runtimes fail on the way, a replay stands in, unless that could be the end of this copy too:
// a restore may be deadly, and a copy that was settled for may be one that the log cannot repeat.
OutputGate::Witness OutputGate::awaited_witness(Instant now) const {
  if (!exit_is_unconfirmed()) return Witness::kNone;
  bool all_need_this_copy = true;
  bool alone = true;
  bool one_is_stuck = false;
  bool restores_are_deadly = false;
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<Death>& stuck = peer.health.stuck;
    const bool keeps_failing = stuck || peer.health.unfit;
    all_need_this_copy &= keeps_failing || (peer.health.checkpoints.wish &&
                                            !peer.health.checkpoints.wish->is_shortcut);
    alone = false;
    one_is_stuck |= keeps_failing;
    restores_are_deadly |= stuck && stuck->restoring;
  });
  if (alone || !all_need_this_copy) return Witness::kPeer;
  const bool in_doubt = *copy_.exited > logged_ && !copy_.exit_is_explained;
  const bool comes_back = (!restores_are_deadly || copy_.has_restored_it) &&
                          copy_.checkpoint >= effects_.digests().overruled_at();
  return in_doubt && one_is_stuck && comes_back ? Witness::kReplay : Witness::kNone;
}

bool OutputGate::needs_replay(Instant now) const {
  return cleared_ && copy_.sound && awaited_witness(now) == Witness::kReplay;
}

// Replies do not wait for a backup that is known to be late, or that has yet to store anything of
// this epoch, as the last primary has if it died.
Duration OutputGate::patience(Instant now) const {
  bool has_witness = false;
  bool disputed = false;
  bool expected = false;
  bool prompt = false;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (!peer.health.sound || slot == twin_in_dispute()) return;
    if (agreement_.dissent(slot)) {
      disputed = true;
    } else {
      has_witness |=
          std::max(peer.load.lag - copy_.lag, peer.fitness.waits[Cause::kDisk]) < kWaitInDoubt / 2;
      expected |= peer.load.lag < copy_.lag + kUsefulLag;
      prompt |= peer.load.lag < copy_.lag + kWaitForDigest && !peer.health.checkpoints.cutting &&
                group_.node.peer(slot).matched >= group_.node.epoch_start();
    }
  });
  if (has_witness && may_be_wrong()) return kWaitInDoubt;
  if (disputed && expected) return kWaitInDispute;
  return prompt ? kWaitForDigest : 0ns;
}

Instant OutputGate::vouch_at(Instant now) const {
  const Index covered = std::max(logged_, released_.index);
  if (!may_release() || !obstacle_.empty() || awaited_witness(now) != Witness::kNone ||
      effects_.executed() <= covered) {
    return kNever;
  }
  if (covered < must_confirm_) return cleared_at_ + patience(now);
  const auto& held = effects_.held();
  const auto first = std::partition_point(held.begin(), held.end(),
                                          [&](const auto& one) { return one.index <= covered; });
  if (first != held.end()) return first->produced + patience(now);
  return logged_ >= released_.index ? logged_at_ + kLongestUnlogged + patience(now) : kNever;
}

std::optional<DigestAt> OutputGate::take_digest_to_log(Instant now) {
  DigestAt digest = released_;
  if (now >= vouch_at(now)) {
    digest = effects_.digests().latest();
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const std::optional<DigestAt>& dissent = agreement_.dissent(slot);
      if (dissent && dissent->index > agreement_.matched()) unmatched_at_ = dissent->index;
    }
  } else if (released_.index <= logged_ ||
             (now - logged_at_ < kLoggingInterval && !callers_wait())) {
    return std::nullopt;
  }
  logged_ = digest.index;
  logged_at_ = now;
  return digest;
}

Instant OutputGate::deadline(Instant now) const {
  const Instant fenced = fence_.closes_at(group_.gateways, group_.node.epoch());
  return !cleared_ && fenced > now ? fenced : kNever;
}

}  // namespace understudy::replica
