#include "replica/commit/claims.h"

#include <algorithm>

#include "base/codec.h"

namespace understudy::replica {

namespace {

bool is_later(Claim one, Claim other) {
  return std::pair(one.epoch, one.digest.index) > std::pair(other.epoch, other.digest.index);
}

}  // namespace

void Claims::released(Claim claim) {
  if (is_later(claim, released_)) released_ = claim;
}

void Claims::add(Claim claim) {
  if (claim.digest.index <= verified_ || std::ranges::find(others_, claim) != others_.end()) return;
  others_.push_back(claim);
  has_news_ = true;
}

void Claims::verified(Index index) {
  verified_ = index;
  std::erase_if(others_, [&](Claim claim) { return claim.digest.index <= index; });
}

void Claims::peer_said(Slot slot, const Condition& peer, bool counts) {
  released(peer.output.released);
  if (counts) return keep_borrowed(slot);
  has_news_ |= std::exchange(borrowed_.at(slot), peer.output.claims) != peer.output.claims;
}

void Claims::keep_borrowed(Slot slot) {
  for (const Claim claim : std::exchange(borrowed_.at(slot), {})) add(claim);
}

void Claims::gateway_said(const Stamp& stamp, bool has_leader) {
  const Claim seen{stamp.committed.epoch, stamp.released};
  released(seen);
  // A new era may drop later entries that were released, and their claims with them.
  if (has_leader || is_later(stamp_, seen)) return;
  if (is_later(seen, stamp_)) std::erase(others_, std::exchange(stamp_, seen));
  add(seen);
}

void Claims::end_life() {
  verified_ = 0;
  for (const Claim claim : std::exchange(reported_, {})) add(claim);
}

void Claims::runtime_failed(const runtime::Failed& failure) {
  if (failure.cause == runtime::Failed::Cause::kOverrun) retract();
}

std::vector<Claim> Claims::all() const {
  std::vector<Claim> claims = others_;
  for (const std::vector<Claim>& of_peer : borrowed_) {
    for (const Claim claim : of_peer) {
      const bool is_new = std::ranges::find(claims, claim) == claims.end();
      if (is_new && claim.digest.index > verified_) claims.push_back(claim);
    }
  }
  claims.insert(claims.end(), reported_.begin(), reported_.end());
  claims.push_back(released_);
  return claims;
}

VoteNote vote_note(const Claims& claims, const GatewayRoster& gateways, Instant now) {
  return {claims.all(), gateways.leases(now)};
}

// Only the gateways know, and their last reports are complete only for the epochs that they had
// fenced off. Some claims are about entries that no client saw, and that the group has dropped,
// replaced or made to run differently.
bool may_have_released(const GroupView& group, const LogSurvey& survey, Claim claim) {
  const log::Node& node = group.node;
  const Index index = claim.digest.index;
  if (claim.epoch < node.epoch() && group.gateways.all_testify(node.epoch())) return false;
  return index > survey.checkpoint() && index <= node.last().index &&
         claim.is_about(node.base_at(index)) && !survey.is_rewritten(index);
}

// As in OutputGate, the gateways' word overrules the replicas' claims. Older epochs can release
// nothing that this replica or its voter has not claimed, and in this epoch only this replica
// releases.
std::vector<DigestAt> unlogged_output(const GroupView& group, const LogSurvey& survey,
                                      const Claims& own) {
  const log::Node& node = group.node;
  std::vector<Claim> claims = decode_note<VoteNote>(node.vote_note()).claims;
  std::ranges::copy(own.all(), std::back_inserter(claims));
  std::vector<DigestAt> digests;
  for (const Claim claim : claims) {
    if (may_have_released(group, survey, claim)) digests.push_back(claim.digest);
  }
  for (const auto& [route, gateway] : group.gateways.all()) {
    if (gateway.report.group == node.group()) digests.push_back(gateway.report.stamp.released);
  }
  std::erase_if(digests, [&](DigestAt digest) {
    return digest.index <= survey.vouched() || digest.index > node.last().index;
  });
  return digests;
}

}  // namespace understudy::replica
