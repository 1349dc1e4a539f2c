// Who a group's three members are. The operator chooses each seat's place, and its holder is
// whoever a peer finds there. All of this is a stored format. src/replica/README.md has the rules.
#pragma once

#include <array>
#include <string>

#include "base/endpoint.h"
#include "base/position.h"

namespace understudy {

// Random, and kept in a state folder. Zero: nobody, or a replica of a release before 0.7.0.
using HolderId = uint64_t;

struct Place {
  std::string name;
  Endpoint address;

  auto operator<=>(const Place&) const = default;
};

using Places = std::array<Place, kReplicas>;

// Of two accounts of one seat, the greater is the later.
struct Seat {
  uint64_t moves = 0;
  bool settled = true;  // Until its move is, nobody may hold it.
  uint64_t tenure = 0;  // How many holders it has had in this place.
  HolderId holder = 0;
  Place place;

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
  // GCC 12 fails to count the members of a type that holds an array of places.
  void fields(auto& archive) { archive(group, of); }
  bool operator==(const Seats&) const = default;
};

// As in "c at 10.0.0.3:7400".
inline std::string describe_place(const Place& place) {
  return place.name + " at " + format_endpoint(place.address);
}

}  // namespace understudy
