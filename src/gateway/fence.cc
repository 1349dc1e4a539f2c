#include "gateway/fence.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace understudy::gateway {

void Fence::list(const Places& listed) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    Seat& seat = seats_.of.at(slot);
    if (listed.at(slot) != listed_.at(slot) && listed.at(slot) != seat.place) seat = {};
  }
  listed_ = listed;
}

void Fence::recall(const KnownSeats& known) {
  INVARIANT(seats_.group == 0);
  seats_ = known.seats;
  seats_lineage_ = known.lineage;
  listed_ = known.listed;
  std::ranges::transform(seats_.of, taken_moves_.begin(), &Seat::moves);
}

std::optional<KnownSeats> Fence::take_moved_seats() {
  if (std::ranges::equal(seats_.of, taken_moves_, {}, &Seat::moves) ||
      !std::ranges::all_of(seats_.of, &Seat::settled))
    return std::nullopt;
  std::ranges::transform(seats_.of, taken_moves_.begin(), &Seat::moves);
  KnownSeats known{seats_, seats_lineage_, listed_};
  std::ranges::replace_if(
      known.seats.of, [](const Seat& seat) { return seat.moves == 0; }, Seat());
  return known;
}

void Fence::hear(Slot slot, const link::Grant& grant, Instant now) {
  grants_.at(slot) = grant;
  grants_.at(slot).lineage = {grant.lineage.value.at(grant.epoch)};
  follow_seats(slot);
  follow_majority(now);
  if (!is_member(slot)) return;
  heed_grant(slot, now);
  // It may be that a replica has just begun to count.
  if (grant.serial == 0 && !has_contact(now)) report_soon();
}

bool Fence::is_member(Slot slot) const {
  return group_ != 0 && grants_.at(slot).group == group_ &&
         !lineage_.is_foreign_to(lineage_of(slot));
}

// After a start, one replica must be enough to lead the gateway to the other two.
void Fence::follow_seats(Slot slot) {
  const link::Grant& said = grants_.at(slot);
  if (!said.seats.value || said.group == 0 || (group_ != 0 && !is_member(slot))) return;
  const auto forget = [&] { seats_ = {said.group}; };
  if (seats_.group != said.group || seats_lineage_.is_foreign_to(lineage_of(slot))) {
    forget();
    seats_lineage_ = {};
  }
  const Seats before = seats_;
  if (said.seats.value->group == said.group &&
      enter_history(seats_lineage_, lineage_of(slot), forget)) {
    seats_.learn(said.epoch < epoch_ ? said.seats.value->without_drafts() : *said.seats.value, slot,
                 said.holder.value);
  }
  if (seats_ != before) report_soon();
  // A holder that knows that it has lost its seat grants nothing by itself.
  for (Slot other = 0; other < kReplicas; ++other) {
    link::Grant& grant = grants_.at(other);
    const Seat& seat = seats_.of.at(other);
    if (grant.group == seats_.group && grant.seats.value && grant.holder.value != seat.holder &&
        seat.is_later_than(grant.seats.value->of.at(other))) {
      grant = {};
    }
  }
}

// An empty replica may have joined one whose disk is from an abandoned group or history. Those two
// do not count.
void Fence::follow_majority(Instant now) {
  const auto id = [this](Slot slot) {
    const link::Grant& grant = grants_.at(slot);
    return group_ == 0 || grant.counts ? grant.group : 0;
  };
  const auto is_seconded = [&](Slot one, Slot by) {
    return id(one) != 0 && id(one) == id(by) && lineage_of(one).descends_from(lineage_of(by));
  };
  std::optional<Slot> named;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (!is_seconded(slot, (slot + 1) % kReplicas) && !is_seconded(slot, (slot + 2) % kReplicas)) {
      continue;
    }
    if (is_member(slot)) return;
    named = slot;
  }
  if (!named) return;
  group_ = id(*named);
  lineage_ = lineage_of(*named);
  epoch_ = acknowledged_ = 0;
  forget_what_clients_saw();
  lease_.revoke();
  for (Slot slot = 0; slot < kReplicas; ++slot) follow_seats(slot);
  heed_members(now);
}

void Fence::heed_members(Instant now) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (is_member(slot)) heed_grant(slot, now);
  }
}

void Fence::heed_grant(Slot slot, Instant now) {
  const link::Grant& grant = grants_.at(slot);
  const Lineage before = lineage_;
  lineage_.follow(lineage_of(slot));
  // One that could not name its history may now turn out to be a member.
  if (lineage_ != before) return heed_members(now);
  raise_epoch(grant.epoch);
  if (grant.leads && grant.epoch > acknowledged_) {
    acknowledged_ = grant.epoch;
    report_soon();
  }
  if (!grant.counts) return;
  lease_.grant(slot, grant.serial, now);
  if (grant.serial != 0) answered_.at(slot) = grant.serial;
}

bool Fence::is_answered() const {
  return std::ranges::count(answered_, lease_.latest()) == kReplicas;
}

bool Fence::replicas_rest() const {
  return std::ranges::all_of(grants_, &link::Grant::rests);
}

void Fence::rest_until(Instant time) {
  next_report_ = time;
  lease_.rest_until(time);
}

void Fence::raise_epoch(Epoch epoch) {
  if (epoch <= epoch_) return;
  // It may have been out of reach of `trust`.
  if (age_of(stamp_.committed.epoch) < age_of(epoch)) forget_what_clients_saw();
  epoch_ = epoch;
  report_soon();
}

Fence::Verdict Fence::judge(Slot slot, const link::Outbound& outbound, Instant now) {
  if (!is_member(slot) || outbound.epoch % kReplicas != slot) return Verdict::kStale;
  // Only a grant says which history an age belongs to.
  if (age_of(outbound.epoch) > lineage_of(slot).age()) return Verdict::kStale;
  raise_epoch(outbound.epoch);
  if (outbound.epoch < epoch_) return Verdict::kStale;
  if (!awaits_lease(now)) return Verdict::kNoContact;
  if (outbound.stamp.committed >= stamp_.committed) {
    stamp_.committed = outbound.stamp.committed;
    stamp_.chain = outbound.stamp.chain;
  }
  if (outbound.stamp.roster != stamp_.roster ||
      outbound.stamp.roster_version != stamp_.roster_version) {
    report_soon();
  }
  stamp_.roster = outbound.stamp.roster;
  stamp_.roster_version = outbound.stamp.roster_version;
  if (outbound.stamp.released.index > stamp_.released.index) {
    stamp_.released = outbound.stamp.released;
  }
  if (!std::exchange(witness_, true) || outbound.wants_report) report_soon();
  return Verdict::kPass;
}

void Fence::forget_what_clients_saw() {
  stamp_ = {};
  witness_ = false;
  report_soon();
}

link::Report Fence::make_report(Duration term, Instant now) {
  INVARIANT(acknowledged_ <= epoch_);
  INVARIANT(witness_ || stamp_ == Stamp());
  // A lease that has been granted must not let pass what a grant has since fenced out.
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    INVARIANT(!is_member(slot) || grants_.at(slot).epoch <= epoch_);
  }
  term_ = term;
  next_report_ = now + (term > 0ns ? std::min(term / 3, link::kLeaseRenewal) : link::kLeaseRenewal);
  link::Report report{lease_.ask(term, now), group_, epoch_, stamp_, witness_, acknowledged_};
  report.term = term;
  report.lineage = {lineage_};
  report.seats.value = seats_;
  return report;
}

std::optional<Slot> Fence::primary() const {
  const Slot slot = epoch_ % kReplicas;
  const link::Grant& grant = grants_.at(slot);
  if (grant.serving && grant.epoch == epoch_ && grant.group == group_) return slot;
  return std::nullopt;
}

uint64_t Fence::log_bytes() const {
  uint64_t most = 0;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const link::Grant& grant = grants_.at(slot);
    if (is_member(slot) && grant.serving) most = std::max(most, grant.log_bytes);
  }
  return most;
}

}  // namespace understudy::gateway
