// What one replica knows of the group's seats, and so which processes it may take for its peers.
//
// To the log, a new holder is a restart with an empty or old disk. The restart rule assumes that
// the process before is dead. Seats make that true for whoever testifies to its successor: a
// replica links only with holders that its own disk names, and passes the seats on before all else.
#pragma once

#include <optional>
#include <utility>

#include "base/codec.h"
#include "base/seats.h"

namespace understudy::replica {

// The moves that edits of a replica's file ask for. Each is void once its seat has moved otherwise,
// so a file that lags undoes nothing.
using Wishes = std::array<std::optional<Seat>, kReplicas>;

// The seat that a replica last held, and so the one for which its log can speak.
struct Tenancy {
  Slot slot = 0;
  uint64_t moves = 0;

  bool operator==(const Tenancy&) const = default;
};

// This is a stored format.
struct SeatingNote {
  Seats seats;
  Places listed;  // As the file last had them, so that a start can tell what was edited.
  Wishes wishes;
  // The latest epoch in which a replica came from a release that stores no seats. Counts from
  // before then may have begun again.
  Epoch since = 0;
  // StoredNote keeps these two at its end, since 0.8.0.
  std::optional<Tenancy> tenancy;
  std::array<std::optional<Seat>, kReplicas> left;  // Each unsettled seat as it was before.

  void fields(auto& archive) { archive(seats, listed, wishes, since); }
  bool operator==(const SeatingNote&) const = default;
};

// What a replica says of itself in a roll call, and in each Condition.
struct Introduction {
  Slot slot = 0;
  HolderId holder = 0;
  Seats seats;
  std::array<bool, kReplicas> stored{};  // Whether its disk has that seat as it is here.
  bool takes_part = false;
  Places listed;
  Wishes wishes;
  Epoch since = 0;
  Epoch epoch = 0;                           // Of its log.
  bool is_stranded = false;                  // It has a disk of the group, and no primary.
  Since<8, std::optional<Lineage>> lineage;  // Of its seats.

  // An earlier release would settle a move that has been rejected.
  bool knows_rulings() const { return lineage.value.has_value(); }
  // Whether the speaker would link with that process.
  bool admits(Slot peer, HolderId id, const Place& at) const {
    return takes_part && stored.at(peer) && seats.of.at(peer).is_held_by(id, at);
  }
  void fields(auto& archive) {
    archive(slot, holder, seats, stored, takes_part, listed, wishes, since, epoch, is_stranded,
            lineage);
  }
};

class Seating {
 public:
  // `stored` is empty on an empty disk, and on one that an earlier release wrote last.
  Seating(Slot slot, HolderId holder, const Places& listed,
          const std::optional<SeatingNote>& stored, Epoch epoch = 0, const Lineage& lineage = {});

  Slot slot() const { return slot_; }
  HolderId holder() const { return holder_; }
  const Seats& seats() const { return note_.seats; }
  const Places& listed() const { return note_.listed; }
  const Wishes& wishes() const { return note_.wishes; }
  const SeatingNote& note() const { return note_; }
  Introduction introduction() const;
  // Whether it would say the same now. This copies nothing, so each turn may ask.
  bool is_still(const Introduction& said) const;

  // Whether its seat is where this replica listens, and it has not been ousted.
  bool takes_part() const;
  bool holds_its_seat() const;
  // Another process may have held the seat since this one met its witnesses, and made promises of
  // which this one knows nothing. It must start again before it counts.
  bool is_ousted() const { return state_ == State::kOusted; }
  // An empty replica stores the seats along with its group's id, and counts for nothing before.
  bool is_stored(Slot slot) const { return group_ == 0 || stored_.of.at(slot) == seat(slot); }
  // Its disk has long failed to store a peer's new holder, to which it therefore cannot testify.
  // It then links with nobody, since the gateways can testify only while there is no primary.
  bool is_stuck() const { return is_stuck_; }
  // Whether a link may be made with that process.
  bool admits(Slot peer, HolderId id, const Place& at) const {
    return takes_part() && !is_stuck_ && is_stored(peer) && seat(peer).is_held_by(id, at);
  }
  // Where a roll call looks for that peer. One that has itself been moved goes by its file.
  Seat seat_to_call(Slot peer) const;
  // Whether this file may move that seat with no primary, since that leaves no old majority behind.
  bool may_move_unled(Slot slot) const;
  // Whether a release before 0.7.0 answered the last roll call at that seat.
  bool is_found_old(Slot peer) const { return found_old_.at(peer); }
  // Whether the entry for that seat was edited while it lagged, which moves nothing.
  bool edit_was_passed_over(Slot slot) const { return passed_over_.at(slot); }
  // True once after its seat has come back from another holder, whose promises its log lacks.
  bool take_missed_tenure() { return std::exchange(has_missed_a_tenure_, false); }

  void list(const Places& listed);
  void follow_log(Epoch epoch, bool has_primary);
  // The log's. The seats stay as they are in a history that `trust` begins from this disk.
  void follow_history(const Lineage& lineage);
  // The log's group, or zero while the replica is empty.
  void belong_to(GroupId group);
  void set_stuck(bool is_stuck) { is_stuck_ = is_stuck; }
  void disk_holds(const Seats& seats) { stored_ = seats; }
  void hear_peer(const Introduction& peer);
  void hear_gateway(Seats seats, const Lineage& lineage = {});
  // This is who answered a call that was made while the seat was `dialled`. A release before 0.7.0
  // has no introduction.
  void find(Slot slot, const Seat& dialled, const std::optional<Introduction>& answer);
  // A peer has spoken on a link, so the log may be hearing witnesses.
  void meet();

  // The old holder is ignored from here on, and nobody is admitted until the move is settled.
  void begin_move(Slot slot, const Place& to);
  void rule_on(Slot slot, Ruling ruling);
  void settle(Slot slot);
  // It takes knowing where the seat was.
  bool can_withdraw(Slot slot) const { return note_.left.at(slot).has_value(); }
  void withdraw(Slot slot);
  // At a start, and when it stops leading. No move is settled without this disk, so a draft is
  // safe to forget, and whoever else has it passes it on again. If nobody does, the group may have
  // gone on without it, and its newcomer may be gone.
  void forget_drafts();

 private:
  enum class State : uint8_t {
    kAlone,   // It has met no peer, so it can take its seat in any tenure.
    kLinked,  // It has, but does not know that its seat names it: older releases register nobody.
    kSeated,  // In `tenure_`, and in no other.
    kOusted,
  };

  const Seat& seat(Slot slot) const { return note_.seats.of.at(slot); }
  std::array<bool, kReplicas> stored() const { return {is_stored(0), is_stored(1), is_stored(2)}; }
  bool is_of_its_group(const Seats& said);
  bool is_up_to_date(const Introduction& peer);
  void forget_seats();
  void begin_with(GroupId group);
  void draw_conclusions();
  void review_wish(Slot slot);
  void review_tenancy();

  const Slot slot_;
  const HolderId holder_;
  GroupId group_ = 0;
  SeatingNote note_;
  Lineage lineage_;
  Seats stored_;
  Seats concluded_;  // As of the last conclusions.
  State state_ = State::kAlone;
  Seat tenure_;
  Epoch epoch_;
  bool is_stranded_ = false;
  bool is_stuck_ = false;
  bool has_missed_a_tenure_ = false;
  std::array<bool, kReplicas> found_old_{};
  std::array<bool, kReplicas> passed_over_{};
  std::array<std::optional<Places>, kReplicas> stranded_files_;  // As each such peer last said.
};

}  // namespace understudy::replica
