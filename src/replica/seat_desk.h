// Moves seats: on the operator's request, or because a file was edited.
//
// With a primary, a move is safe whatever becomes of the old holder. The primary approves it only
// once the two replicas that stay ignore the old one, both hold all that it helped to commit, and a
// gateway knows. If they lose their primary first, they reject it. Either ruling is carried out
// once both disks have it, which takes no primary, and which no one disk can make the group forget.
//
// A move without a primary rests on the operator's word that the old holder is dead, and on the
// restart rule's witnesses. An edit is no such word.
#pragma once

#include "replica/view.h"

namespace understudy::replica {

class SeatDesk {
 public:
  SeatDesk(const ReplicaView& replica, Seating& seating, Leadership& leadership, RoleReview& review,
           Instant now)
      : replica_(replica),
        seating_(seating),
        leadership_(leadership),
        review_(review),
        led_at_(now) {}

  void turn(Instant now);
  // Throws an Error unless the move has begun, or will as soon as both disks prove to work.
  void move(Slot slot, const Place& to, bool is_dead, Instant now);

 private:
  // A move that waits for both disks that stay to store a new entry. The group will depend on them.
  struct Trial {
    Epoch epoch = 0;
    Slot slot = 0;
    uint64_t moves = 0;
    Place to;
    Index entry = 0;
    Instant ends_at;
  };

  // What a primary noted when it first saw that a seat's move was not settled.
  struct Draft {
    Epoch epoch = 0;
    Seat seat;
    Index last = 0;  // The old holder has helped to commit no later entry.
  };

  void move_unled(Slot slot, const Place& to);
  void act_on_own_wishes(Instant now);
  void conclude(Slot slot, Instant now);
  void lead(Slot slot, Instant now);
  void reject_earlier_move(Slot slot, Instant now);
  void begin(Slot slot, const Place& to, Instant now);
  void end_trial(Instant now);
  bool may_approve(Slot slot, Instant now);

  ReplicaView replica_;
  Seating& seating_;
  Leadership& leadership_;
  RoleReview& review_;
  Instant led_at_;    // When it last knew of a leader, or else started.
  bool led_ = false;  // At the last turn.
  Instant storing_since_ = kNever;
  // Since when both that stay have had that seat's move, and no primary to approve it.
  std::array<Instant, kReplicas> stalled_since_{kNever, kNever, kNever};
  std::optional<Trial> trial_;
  std::optional<Draft> draft_;
  std::optional<Seat> vouched_for_;  // The draft whose old holder is dead, on the operator's word.
};

// Why this replica is not its seat's holder, or empty.
std::string why_unseated(const Seating& seating);
// What moves wait for.
std::vector<std::string> notices_of_seats(const ReplicaView& replica, Instant now);

}  // namespace understudy::replica
