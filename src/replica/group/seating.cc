#include "replica/group/seating.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace understudy::replica {

Seating::Seating(Slot slot, HolderId holder, const Places& listed,
                 const std::optional<SeatingNote>& stored, Epoch epoch, const Lineage& lineage)
    : slot_(slot),
      holder_(holder),
      note_(stored.value_or(SeatingNote{.listed = listed, .since = epoch})),
      lineage_(lineage.at(epoch)),
      epoch_(epoch) {
  if (!stored) forget_seats();
  group_ = note_.seats.group;
  concluded_ = stored_ = note_.seats;
  // 0.7.0 stores none, but its seats show whether it had been displaced.
  if (const Seat& own = seat(slot_); !note_.tenancy && !own.is_blank()) {
    const bool was_here = own.settled && own.place == note_.listed.at(slot_);
    note_.tenancy = {slot_, own.moves - (was_here || own.moves == 0 ? 0 : 1)};
  }
  forget_drafts();
  list(listed);
}

Introduction Seating::introduction() const {
  return {.slot = slot_,
          .holder = holder_,
          .seats = seats(),
          .stored = stored(),
          .takes_part = takes_part() && !is_stuck_,
          .listed = listed(),
          .wishes = wishes(),
          .since = note_.since,
          .epoch = epoch_,
          .is_stranded = is_stranded_,
          .lineage = {lineage_}};
}

bool Seating::is_still(const Introduction& said) const {
  return said.seats == seats() && said.stored == stored() &&
         said.takes_part == (takes_part() && !is_stuck_) && said.listed == listed() &&
         said.wishes == wishes() && said.since == note_.since && said.epoch == epoch_ &&
         said.is_stranded == is_stranded_ && said.lineage.value == lineage_;
}

bool Seating::takes_part() const {
  return !is_ousted() && seat(slot_).settled && seat(slot_).place == listed().at(slot_);
}

bool Seating::holds_its_seat() const {
  return takes_part() && seat(slot_).holder == holder_;
}

Seat Seating::seat_to_call(Slot peer) const {
  return wishes().at(slot_) ? wishes().at(peer).value_or(seat(peer)) : seat(peer);
}

// The holder itself can vouch that nothing is left at its old address, and a copy of it cannot.
bool Seating::may_move_unled(Slot slot) const {
  if (seats().group == 0) return true;
  const bool moves_alone = std::ranges::count_if(wishes(), &std::optional<Seat>::has_value) == 1;
  if (slot == slot_ && seat(slot).holder == holder_ && moves_alone) return true;
  const auto agrees = [this](int step) {
    const Slot peer = (slot_ + step) % kReplicas;
    return found_old_.at(peer) || stranded_files_.at(peer) == listed();
  };
  return is_stranded_ && agrees(1) && agrees(2);
}

void Seating::follow_log(Epoch epoch, bool has_primary) {
  epoch_ = epoch;
  is_stranded_ = group_ != 0 && !has_primary;
}

// An empty replica may have heard of a history that its log then did not join.
void Seating::follow_history(const Lineage& lineage) {
  if (group_ == 0) return;
  if (!lineage_.is_foreign_to(lineage)) return lineage_.follow(lineage);
  begin_with(group_);
  lineage_ = lineage;
}

// An edit may be of any age. If the seat has left the place that the file last had, the edit may be
// older than that move, and must not undo it.
void Seating::list(const Places& listed) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Place& place = listed.at(slot);
    const Place before = std::exchange(note_.listed.at(slot), place);
    if (before == place) continue;
    const bool lagged = !wishes().at(slot) && before != seat(slot).place;
    passed_over_.at(slot) = lagged;
    if (lagged) continue;
    const uint64_t moves = seat(slot).moves + (seat(slot).place == place ? 0 : 1);
    note_.wishes.at(slot) = Seat{.moves = moves, .place = place};
  }
  draw_conclusions();
}

void Seating::belong_to(GroupId group) {
  group_ = group;
  if (group == 0 || group == seats().group) return;
  if (seats().group != 0) begin_with(group);
  note_.seats.group = group;
}

void Seating::begin_with(GroupId group) {
  forget_seats();
  note_.seats.group = group;
  note_.since = 0;
  note_.tenancy.reset();
  lineage_ = {};
  state_ = State::kAlone;
}

void Seating::forget_seats() {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    note_.seats.of.at(slot) = {.place = listed().at(slot)};
  }
  note_.wishes = {};
  note_.left = {};
  concluded_ = seats();
}

// An empty replica goes by the first group that it hears of, until the log joins one.
bool Seating::is_of_its_group(const Seats& said) {
  if (seats().group == 0 && group_ == 0 && said.group != 0) begin_with(said.group);
  return said.group == seats().group;
}

// Seats that are from before a return to an earlier release may have higher counts than later ones.
bool Seating::is_up_to_date(const Introduction& peer) {
  const std::optional<Lineage>& history = peer.lineage.value;
  if (history && !enter_history(lineage_, *history, [this] { forget_seats(); })) return false;
  if (std::max(note_.since, epoch_) < peer.since) forget_seats();
  note_.since = std::max(note_.since, peer.since);
  return std::max(peer.since, peer.epoch) >= note_.since;
}

// A ruling is believed only from a replica that stays. Anyone else may know of one that its author
// lost in a crash, and then replaced.
void Seating::hear_peer(const Introduction& peer) {
  if (!is_of_its_group(peer.seats)) return;
  Seats said = peer.epoch < epoch_ ? peer.seats.without_drafts() : peer.seats;
  said.of.at(peer.slot) = said.of.at(peer.slot).without_ruling();
  if (is_up_to_date(peer)) note_.seats.learn(said, peer.slot, peer.holder);
  if (peer.slot != slot_) {
    found_old_.at(peer.slot) = false;
    stranded_files_.at(peer.slot) = peer.is_stranded ? std::optional(peer.listed) : std::nullopt;
  }
  draw_conclusions();
}

// A gateway remembers a group that has been abandoned, so an empty replica does not go by it.
void Seating::hear_gateway(Seats seats, const Lineage& lineage) {
  if (group_ == 0 || seats.group != group_) return;
  if (!enter_history(lineage_, lineage, [this] { forget_seats(); })) return;
  for (Seat& seat : seats.of) seat = seat.without_ruling();
  note_.seats.learn(seats);
  draw_conclusions();
}

// If the seat has changed meanwhile, the address may have too, so it takes another call.
void Seating::find(Slot slot, const Seat& dialled, const std::optional<Introduction>& answer) {
  if (answer) hear_peer(*answer);
  found_old_.at(slot) = !answer;
  const HolderId found = answer ? answer->holder : 0;
  Seat& seat = note_.seats.of.at(slot);
  if (seat != dialled || !seat.settled || seat.holder == found || is_ousted()) return;
  ++seat.tenure;
  seat.holder = found;
  answer ? hear_peer(*answer) : draw_conclusions();
}

void Seating::meet() {
  if (state_ != State::kAlone) return;
  state_ = State::kLinked;
  draw_conclusions();
}

void Seating::begin_move(Slot slot, const Place& to) {
  note_.seats.of.at(slot) = {.moves = seat(slot).moves + 1, .settled = false, .place = to};
  draw_conclusions();
}

void Seating::rule_on(Slot slot, Ruling ruling) {
  INVARIANT(slot != slot_ && seat(slot).is_draft());
  note_.seats.of.at(slot).tenure = static_cast<uint64_t>(ruling);
  draw_conclusions();
}

void Seating::settle(Slot slot) {
  INVARIANT(!seat(slot).settled && seat(slot).ruling() != Ruling::kRejected);
  note_.seats.of.at(slot) = {.moves = seat(slot).moves, .place = seat(slot).place};
  draw_conclusions();
}

// Whoever goes only by the count of moves sees the seat move back.
void Seating::withdraw(Slot slot) {
  INVARIANT(seat(slot).ruling() == Ruling::kRejected && can_withdraw(slot) && is_stored(slot));
  const Seat left = *note_.left.at(slot);
  note_.seats.of.at(slot) = {.moves = seat(slot).moves + 1,
                             .tenure = (left.withdrawals() + 1) * Seat::kWithdrawal,
                             .place = left.place};
  draw_conclusions();
}

void Seating::forget_drafts() {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    if (seat(slot).is_draft() && can_withdraw(slot)) note_.seats.of.at(slot) = *note_.left.at(slot);
  }
  draw_conclusions();
}

// A withdrawal leaves the seat where the edit found it, so the edit stands.
void Seating::review_wish(Slot slot) {
  std::optional<Seat>& wish = note_.wishes.at(slot);
  const Seat& now = seat(slot);
  // It was made beside a draft that has been forgotten, and must not wait for some later move.
  if (wish && wish->moves > now.moves + 1) wish->moves = now.moves + (now.place != wish->place);
  if (!wish || now.moves < wish->moves) return;
  if (now.withdrawals() > 0 && now.arrival() < wish->moves && now.place != wish->place) {
    wish->moves = now.moves + 1;
  } else if (now.moves > wish->moves || now.settled || now.place != wish->place) {
    wish.reset();
  }
}

// One move may have brought the seat here along with this disk. After two, it has been elsewhere.
void Seating::review_tenancy() {
  if (!takes_part()) return;
  const std::optional<Tenancy>& last = note_.tenancy;
  const bool has_missed = last && (last->slot != slot_ || seat(slot_).arrival() > last->moves + 1);
  has_missed_a_tenure_ |= has_missed;
  if (has_missed || holds_its_seat()) note_.tenancy = {slot_, seat(slot_).moves};
}

void Seating::draw_conclusions() {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Seat before = std::exchange(concluded_.of.at(slot), seat(slot));
    std::optional<Seat>& left = note_.left.at(slot);
    if (before.settled) left = before;
    if (seat(slot).settled || (left && left->moves + 1 != seat(slot).moves)) left.reset();
    passed_over_.at(slot) &= listed().at(slot) != seat(slot).place;
    review_wish(slot);
  }
  review_tenancy();
  if (state_ == State::kLinked && holds_its_seat()) {
    state_ = State::kSeated;
    tenure_ = seat(slot_);
  }
  const bool has_lost_it = state_ == State::kSeated ? seat(slot_) != tenure_ : !takes_part();
  if (state_ != State::kAlone && has_lost_it) state_ = State::kOusted;
}

}  // namespace understudy::replica
