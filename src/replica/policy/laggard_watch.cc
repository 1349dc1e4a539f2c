#include "replica/policy/laggard_watch.h"

namespace understudy::replica {
namespace {

// Less is not worth a checkpoint, and may only be waiting for TCP to resend.
constexpr uint64_t kLeastBacklog = 256 * kKiB;
// To see how fast the backlog goes. A connection that was idle needs round trips to gather speed.
constexpr Duration kTrial = 350ms;
constexpr uint64_t kLongBacklog = 16 * kMiB;  // A slow disk needs little trial with this much.
constexpr int kRoundTripsInTrial = 3;
constexpr Duration kWorthWaiting = 400ms;
// A new connection needs as many.
constexpr int kRoundTripsWorthWaiting = 6;
// Such a disk would not store the newest entries either.
constexpr Duration kStuckDisk = 1500ms;
// A busy disk may take so long over a write. A skip must still fit in the promised pause.
constexpr Duration kHiccup = 700ms;
constexpr Duration kTwoBeats = 100ms;

}  // namespace

std::optional<Slot> LaggardWatch::find_laggard(Instant now) const {
  std::optional<Slot> found;
  group_.peers.for_each(now, [&](Slot slot, const Condition& peer) {
    const log::PeerView view = group_.node.peer(slot);
    const bool would_count =
        view.takes_entries && view.counts && peer.fitness.waits[Cause::kDisk] < kStuckDisk;
    if (would_count && view.skippable >= kLeastBacklog) found = slot;
  });
  return found;
}

bool LaggardWatch::may_commit_without(Slot laggard, Duration without_commit, Instant now) const {
  const Slot slot = kReplicas - group_.settings.slot - laggard;
  const Condition* other = group_.peers.find(slot, now);
  const log::PeerView view = group_.node.peer(slot);
  return other && view.takes_entries && view.counts && view.last_heard > now - kTwoBeats &&
         std::max(without_commit, other->fitness.waits[Cause::kDisk]) < kHiccup;
}

std::optional<Slot> LaggardWatch::look(Duration without_commit, bool has_copy, Instant now) {
  if (without_commit == 0ns || !has_copy) {
    wait_.reset();
    skipping_.reset();
    return std::nullopt;
  }
  const std::optional<Slot> laggard = skipping_ ? std::nullopt : find_laggard(now);
  if (!laggard || (wait_ && wait_->slot != laggard)) {
    wait_.reset();
    return std::nullopt;
  }
  const uint64_t backlog = group_.node.peer(*laggard).skippable;
  if (!wait_ || backlog > wait_->backlog) wait_ = {*laggard, now, backlog};
  const Duration distance = group_.node.distance_to(*laggard);
  const std::chrono::duration<double> tried = now - wait_->began;
  const bool is_hopeless = group_.node.peer(*laggard).is_rationed && backlog >= kLongBacklog;
  if (tried < (is_hopeless ? kTrial / 3 : kTrial) + kRoundTripsInTrial * distance)
    return std::nullopt;
  if (may_commit_without(*laggard, without_commit, now)) return std::nullopt;
  const double would_go = static_cast<double>(wait_->backlog - backlog) *
                          ((kWorthWaiting + kRoundTripsWorthWaiting * distance) / tried);
  if (would_go < static_cast<double>(backlog)) skipping_ = laggard;
  wait_ = {*laggard, now, backlog};
  return skipping_;
}

}  // namespace understudy::replica
