// Moves seats: on the operator's request, or because a file was edited.
//
// With a primary, a move is safe whatever becomes of the old holder. The new one is admitted only
// once the two replicas that stay ignore the old one for good, both hold all that it helped to
// commit, and a gateway knows. Without a primary, it rests on the operator's word that the old
// holder is dead, and on the restart rule's witnesses. An edit is no such word.
#pragma once

#include "replica/view.h"

namespace understudy::replica {

class SeatDesk {
 public:
  SeatDesk(const ReplicaView& replica, Seating& seating, RoleReview& review, Instant now)
      : replica_(replica), seating_(seating), review_(review), led_at_(now) {}

  void turn(Instant now);
  // Throws an Error unless the move has begun, now or before.
  void move(Slot slot, const Place& to, bool is_dead, Instant now);

 private:
  // What a primary noted when it first saw that a seat's move was not settled.
  struct Draft {
    Epoch epoch = 0;
    Seat seat;
    Index last = 0;  // The old holder has helped to commit no later entry.
  };

  void move_unled(Slot slot, const Place& to);
  void act_on_own_wishes(Instant now);
  void lead(Slot slot, Instant now);
  bool may_settle(Slot slot, Instant now);

  ReplicaView replica_;
  Seating& seating_;
  RoleReview& review_;
  Instant led_at_;  // When it last knew of a leader, or else started.
  Instant storing_since_ = kNever;
  std::optional<Draft> draft_;
};

// Why this replica is not its seat's holder, or empty.
std::string why_unseated(const Seating& seating);
// What moves wait for.
std::vector<std::string> notices_of_seats(const ReplicaView& replica, Instant now);

}  // namespace understudy::replica
