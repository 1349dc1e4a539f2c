// Which of a Bundle's connections takes the next part. It does no I/O.
//
// One connection carries all while it can, since a lone packet's loss is found only by a timer.
// Another takes over when that one has no room, is far slower, or stands still. What is under way
// on a connection that stands still is sent again on the others, and the first to arrive counts.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "link/transport/flight.h"
#include "link/transport/reassembly.h"

namespace understudy::link {

struct Part {
  static constexpr size_t kOverhead = 20;  // The frames and the header of a piece, at most.

  PartHeader header;
  Draft rest;
};

class Spread {
 public:
  // Beyond two round trips, in which TCP mends an ordinary loss.
  static constexpr Duration kPatience = 10ms;

  // More connections cannot help a full network card, and small messages would wait behind theirs.
  static constexpr size_t kMostForCard = 128 * kKiB;

  // Connections are numbered from 0. One that has never been seen has no room.
  void look(size_t index, const Flight& flight, Instant now);
  // Returns false if none takes anything now.
  bool choose();
  // Whether choose() would change nothing.
  bool is_content() const;
  size_t waits_for_card() const;
  size_t chosen() const { return chosen_; }
  // For a part's contents, on the chosen connection.
  size_t room() const;

  // It went to the chosen connection. `keep`: the other end can bear a second copy.
  void note_sent(Part part, bool keep);
  bool has_parts_under_way() const;
  bool has_stranded() const { return first_stranded().has_value(); }
  // A copy of the earliest part that has yet to be taken from a connection that stands still.
  Part take_stranded();

 private:
  struct Course {
    Flight flight;
    Instant moved_at;
    bool was_idle = true;  // At the last look, and it has been given no part since.
    bool stands_still = false;
    std::deque<Part> parts;  // The latest, enough to cover all that is outstanding.
    size_t parts_size = 0;
    size_t copied = 0;  // How many of them, from the first, were taken.

    bool takes_more() const { return !stands_still && flight.room > Part::kOverhead; }
  };

  std::optional<size_t> best() const;
  std::optional<size_t> first_stranded() const;

  std::vector<Course> courses_{1};
  size_t chosen_ = 0;
};

}  // namespace understudy::link
