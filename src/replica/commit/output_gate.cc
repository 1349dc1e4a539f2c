#include "replica/commit/output_gate.h"

#include <algorithm>

#include "base/codec.h"

namespace understudy::replica {
namespace {

using Verdict = DigestBook::Verdict;

constexpr Duration kLoggingInterval = 50ms;
// How long output waits for a backup's digest before the primary logs its own.
constexpr Duration kPatience = 10ms;
// The same, when one backup has differed and the other could break the tie.
constexpr Duration kPatienceInDispute = 300ms;
// A backup that lags by this much more than the primary is not worth waiting for.
constexpr Duration kUsefulLag = 100ms;
// Checkpoints wait for logged digests, even when there is no output.
constexpr Duration kLongestUnlogged = 1500ms;

}  // namespace

// Only the gateways know, and their last reports are complete only for the epochs that they had
// fenced off. Some claims are about entries that no client saw, and that the group has dropped,
// replaced or made to run differently.
bool may_have_released(const Context& context, Claim claim) {
  const log::Node& node = context.node;
  const Index index = claim.digest.index;
  if (claim.epoch < node.epoch() && context.gateways.all_testify(node.epoch())) return false;
  return index > context.keeper.checkpoint() && index <= node.last().index &&
         node.base_at(index).position.epoch <= claim.epoch &&
         !context.keeper.survey().is_rewritten(index);
}

OutputGate::OutputGate(const Context& context, Execution& execution, const VoteNote& own,
                       Instant now)
    : context_(context),
      execution_(execution),
      must_confirm_(context.node.last().index),
      logged_at_(now) {
  for (const VoteNote& note : {own, decode<VoteNote>(context.node.vote_note())}) {
    fence_.add(note.leases, now);
    claims_.insert(claims_.end(), note.claims.begin(), note.claims.end());
  }
}

void OutputGate::overrule(Index index) {
  overruled_ = true;
  cleared_ = false;
  must_confirm_ = index;
  agreement_ = {};
  execution_.job_replies().clear();
}

void OutputGate::turn(Index stored, Instant now) {
  if (!context_.keeper.sound() || execution_.executed() < hold_until_) return;
  if (!cleared_) {
    if (now < fence_.closes_at(context_.gateways, context_.node.epoch())) return;
    if (execution_.executed() < must_confirm_ || !reproduces_the_past()) return;
    cleared_ = true;
    cleared_at_ = now;
    obstacle_.clear();
  }
  const DigestBook& book = execution_.digests();
  agreement_.compare(book);
  weigh_dissent();
  answer_callers();
  const Index confirmed = std::max(agreement_.on_two_disks(stored), book.verified());
  if (confirmed <= released_.index) return;
  released_ = book.at(confirmed);
  execution_.release_through(confirmed, now);
}

void OutputGate::answer_callers() {
  auto& replies = execution_.job_replies();
  for (; !replies.empty() && replies.front().first <= execution_.digests().verified();
       replies.pop_front()) {
    context_.environment.send_to_caller(replies.front().second);
  }
}

bool OutputGate::callers_wait() const {
  return std::ranges::any_of(execution_.job_replies(), [this](const auto& reply) {
    return reply.first > logged_ && reply.first <= released_.index;
  });
}

bool OutputGate::reproduces_the_past() {
  if (overruled_) return true;
  const DigestBook& book = execution_.digests();
  for (const auto& [route, gateway] : context_.gateways.all()) {
    const DigestAt seen = gateway.report.stamp.released;
    if (gateway.report.group == context_.node.group() &&
        book.compare(seen) == Verdict::kDifferent) {
      context_.keeper.outvoted(seen.index);
      return false;
    }
  }
  for (const auto& [epoch, claim] : claims_) {
    if (claim.index <= book.verified() || book.compare(claim) != Verdict::kDifferent ||
        !may_have_released(context_, {epoch, claim})) {
      continue;
    }
    obstacle_ = fmt::format(
        "two copies of the server differ at log entry {}, and without every gateway it is unknown "
        "which one clients saw. Bring the gateways back; if one has restarted, `understudy restart "
        "--force` resets all connections and keeps the primary's files",
        claim.index);
    return false;
  }
  return true;
}

// What is already logged or released stands, whoever disagrees with it.
void OutputGate::weigh_dissent() {
  const Index settled = std::max({logged_, released_.index, agreement_.matched()});
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const std::optional<DigestAt>& dissent = agreement_.dissent(slot);
    if (!dissent || dissent->index <= settled || overruled_) continue;
    if (agreement_.outvoted_at() || exit_is_unconfirmed()) context_.keeper.outvoted(dissent->index);
  }
}

bool OutputGate::exit_is_unconfirmed() const {
  return execution_.has_exited() &&
         execution_.exited_at() > std::max(released_.index, execution_.digests().verified());
}

// A crash may be this machine's doing, so an exit waits for a second witness if there can be one.
// Peers that wait for this copy's checkpoint cannot be, since that follows the exit. If their
// runtimes die on the way there, a replay stands in, unless a restore could be the end of it too.
OutputGate::Witness OutputGate::awaited_witness(Instant now) const {
  if (!exit_is_unconfirmed()) return Witness::kNone;
  bool all_need_this_copy = true;
  bool alone = true;
  bool one_is_stuck = false;
  bool restores_are_deadly = false;
  context_.peers.for_each(now, [&](Slot, const Condition& peer) {
    const std::optional<Death>& stuck = peer.standing.stuck;
    all_need_this_copy &= peer.standing.wish.has_value();
    alone = false;
    one_is_stuck |= stuck.has_value();
    restores_are_deadly |= stuck && stuck->restoring;
  });
  if (alone || !all_need_this_copy) return Witness::kPeer;
  const bool in_doubt = execution_.exited_at() > logged_ && !context_.keeper.exit_is_explained();
  return in_doubt && one_is_stuck && !restores_are_deadly ? Witness::kReplay : Witness::kNone;
}

bool OutputGate::needs_replay(Instant now) const {
  return cleared_ && context_.keeper.sound() && awaited_witness(now) == Witness::kReplay;
}

Duration OutputGate::patience(Instant now) const {
  bool disputed = false;
  bool expected = false;
  context_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    if (agreement_.dissent(slot)) {
      disputed |= peer.standing.sound;
    } else {
      expected |= peer.standing.sound && peer.lag < context_.keeper.lag(now) + kUsefulLag;
    }
  });
  if (!expected) return 0ns;
  return disputed ? kPatienceInDispute : kPatience;
}

Instant OutputGate::vouch_at(Instant now) const {
  const Index covered = std::max(logged_, released_.index);
  if (!cleared_ || !context_.keeper.sound() || awaited_witness(now) != Witness::kNone)
    return kNever;
  if (execution_.executed() <= covered || execution_.executed() < hold_until_) return kNever;
  if (covered < must_confirm_) return cleared_at_ + patience(now);
  const auto& held = execution_.held();
  const auto first = std::partition_point(held.begin(), held.end(),
                                          [&](const auto& one) { return one.index <= covered; });
  if (first != held.end()) return first->produced + patience(now);
  return logged_ >= released_.index ? logged_at_ + kLongestUnlogged + patience(now) : kNever;
}

std::optional<DigestAt> OutputGate::take_digest_to_log(Instant now) {
  DigestAt digest = released_;
  if (now >= vouch_at(now)) {
    digest = execution_.digests().latest();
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
  const Instant fenced = fence_.closes_at(context_.gateways, context_.node.epoch());
  return !cleared_ && fenced > now ? fenced : kNever;
}

}  // namespace understudy::replica
