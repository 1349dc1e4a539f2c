// Who a group's three members are. The operator chooses each seat's place, and its holder is
// whoever a peer finds there. All of this is a stored format. src/replica/README.md has the rules.
#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "base/endpoint.h"
#include "base/lineage.h"

namespace understudy {

// Random, and kept in a state folder. Zero: nobody, or a replica of a release before 0.7.0.
using HolderId = uint64_t;

struct Place {
  std::string name;
  Endpoint address;

  auto operator<=>(const Place&) const = default;
};

using Places = std::array<Place, kReplicas>;

// What is to become of a move that is not settled. An approval prevails over a rejection.
enum class Ruling : uint8_t { kNone, kRejected, kApproved };

// Of two accounts of one seat in one history, the greater is the later.
struct Seat {
  static constexpr uint64_t kWithdrawal = uint64_t{1} << 32;

  uint64_t moves = 0;   // A withdrawn one counts twice: there, and back.
  bool settled = true;  // Until its move is, nobody may hold it.
  // How many holders it has had since it came to this place, plus kWithdrawal for each move that
  // was withdrawn meanwhile. While it is not settled, its Ruling. 0.7.0 orders both rightly.
  uint64_t tenure = 0;
  HolderId holder = 0;
  Place place;

  Ruling ruling() const { return settled ? Ruling::kNone : static_cast<Ruling>(tenure); }
  bool is_draft() const { return !settled && ruling() == Ruling::kNone; }
  Seat without_ruling() const { return settled ? *this : Seat{moves, false, 0, 0, place}; }
  uint64_t withdrawals() const { return tenure / kWithdrawal; }
  // The move that brought it here from another holder's place.
  uint64_t arrival() const { return moves - 2 * withdrawals(); }
  // Then its place is only what some file says, which is not passed on.
  bool is_blank() const { return moves == 0 && tenure == 0; }
  bool is_later_than(const Seat& other) const { return !is_blank() && *this > other; }
  bool is_held_by(HolderId id, const Place& at) const {
    return settled && holder == id && place == at;
  }
  auto operator<=>(const Seat&) const = default;
};

struct Seats {
  GroupId group = 0;
  std::array<Seat, kReplicas> of;

  // Takes in what the replica in slot `from` says. One that has lost its seat may have begun
  // changes that the group has long gone on without, so it is believed only about that seat.
  void learn(const Seats& said, Slot from, HolderId speaker) {
    learn(said, from);
    if (of.at(from).holder == speaker || of.at(from).is_blank()) learn(said);
  }
  void learn(const Seats& said) {
    for (Slot slot = 0; slot < kReplicas; ++slot) learn(said, slot);
  }
  void learn(const Seats& said, Slot slot) {
    if (said.of.at(slot).is_later_than(of.at(slot))) of.at(slot) = said.of.at(slot);
  }
  // For an account from an earlier epoch, whose primary's drafts the group may have gone on
  // without.
  Seats without_drafts() const {
    Seats rest = *this;
    std::ranges::replace_if(rest.of, &Seat::is_draft, Seat());
    return rest;
  }
  // GCC 12 fails to count the members of a type that holds an array of places.
  void fields(auto& archive) { archive(group, of); }
  bool operator==(const Seats&) const = default;
};

// Counts compare only within one history, since `trust` may go on from a disk that missed moves.
// Returns whether a node whose seats are of `own` may learn from seats that are of `said`. If that
// history is later, it has followed it, and has had `forget` drop its own.
inline bool enter_history(Lineage& own, const Lineage& said, const auto& forget) {
  if (!said.descends_from(own)) return false;
  if (said.age() > own.age()) forget();
  own.follow(said);
  return true;
}

// As in "c at 10.0.0.3:7400".
inline std::string describe_place(const Place& place) {
  return place.name + " at " + format_endpoint(place.address);
}

}  // namespace understudy
