#include "replica/group/seating.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace understudy::replica {

Seating::Seating(Slot slot, HolderId holder, const Places& listed,
                 const std::optional<SeatingNote>& stored, Epoch epoch)
    : slot_(slot),
      holder_(holder),
      note_(stored.value_or(SeatingNote{.listed = listed, .since = epoch})),
      epoch_(epoch) {
  if (!stored) forget_seats();
  group_ = note_.seats.group;
  stored_ = note_.seats;
  // An edit that is found at a start may be of any age. If the seat has left the place that the
  // file last had, the edit may be older than that move, and must not undo it.
  for (Slot each = 0; each < kReplicas; ++each) {
    const bool file_lagged = !wishes().at(each) && note_.listed.at(each) != seat(each).place;
    if (file_lagged) note_.listed.at(each) = listed.at(each);
  }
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
          .is_stranded = is_stranded_};
}

bool Seating::is_still(const Introduction& said) const {
  return said.seats == seats() && said.stored == stored() &&
         said.takes_part == (takes_part() && !is_stuck_) && said.listed == listed() &&
         said.wishes == wishes() && said.since == note_.since && said.epoch == epoch_ &&
         said.is_stranded == is_stranded_;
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
  return is_stranded_ &&
         std::ranges::count(stranded_files_, std::optional(listed())) == kReplicas - 1;
}

void Seating::follow_log(Epoch epoch, bool has_primary) {
  epoch_ = epoch;
  is_stranded_ = group_ != 0 && !has_primary;
}

void Seating::list(const Places& listed) {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Place& place = listed.at(slot);
    if (std::exchange(note_.listed.at(slot), place) == place) continue;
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
  state_ = State::kAlone;
}

void Seating::forget_seats() {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    note_.seats.of.at(slot) = {.place = listed().at(slot)};
  }
  note_.wishes = {};
}

// An empty replica goes by the first group that it hears of, until the log joins one.
bool Seating::is_of_its_group(const Seats& said) {
  if (seats().group == 0 && group_ == 0 && said.group != 0) begin_with(said.group);
  return said.group == seats().group;
}

// Seats that are from before a return to an earlier release may have higher counts than later ones.
bool Seating::is_up_to_date(const Introduction& peer) {
  if (std::max(note_.since, epoch_) < peer.since) forget_seats();
  note_.since = std::max(note_.since, peer.since);
  return std::max(peer.since, peer.epoch) >= note_.since;
}

void Seating::hear_peer(const Introduction& peer) {
  if (!is_of_its_group(peer.seats)) return;
  if (is_up_to_date(peer)) note_.seats.learn(peer.seats, peer.slot, peer.holder);
  if (peer.slot != slot_) {
    stranded_files_.at(peer.slot) = peer.is_stranded ? std::optional(peer.listed) : std::nullopt;
  }
  draw_conclusions();
}

// A gateway remembers a group that has been abandoned, so an empty replica does not go by it.
void Seating::hear_gateway(const Seats& seats) {
  if (group_ == 0 || seats.group != group_) return;
  note_.seats.learn(seats);
  draw_conclusions();
}

// If the seat has changed meanwhile, the address may have too, so it takes another call.
void Seating::find(Slot slot, const Seat& dialled, const std::optional<Introduction>& answer) {
  if (answer) hear_peer(*answer);
  const HolderId found = answer ? answer->holder : 0;
  Seat& seat = note_.seats.of.at(slot);
  if (seat != dialled || !seat.settled || seat.holder == found || is_ousted()) return;
  ++seat.tenure;
  seat.holder = found;
  if (answer) hear_peer(*answer);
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

void Seating::settle(Slot slot) {
  INVARIANT(!seat(slot).settled);
  note_.seats.of.at(slot).settled = true;
  draw_conclusions();
}

void Seating::draw_conclusions() {
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    std::optional<Seat>& wish = note_.wishes.at(slot);
    const Seat& now = seat(slot);
    if (!wish || now.moves < wish->moves) continue;
    if (now.moves > wish->moves || now.settled || now.place != wish->place) wish.reset();
  }
  if (state_ == State::kLinked && holds_its_seat()) {
    state_ = State::kSeated;
    tenure_ = seat(slot_);
  }
  const bool has_lost_it = state_ == State::kSeated ? seat(slot_) != tenure_ : !takes_part();
  if (state_ != State::kAlone && has_lost_it) state_ = State::kOusted;
}

}  // namespace understudy::replica
