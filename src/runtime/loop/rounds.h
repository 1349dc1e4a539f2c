// Hands out the server's work in turns, and times them: see tcp/turns.h. A thread that has spent
// its share of a round has a turn of its own in a later one, and that turn's time sizes its next
// share.
//
// An entry has three stages: what it wakes by itself, the spent threads, and input. Each has its
// own limit of work, so none can keep another from its turn. Threads that could still run when
// their stage is full go first in the next entry.
//
// A log that holds no Round, such as `understudy check` makes, has a round without a limit in each
// entry.
#pragma once

#include "tcp/round.h"

namespace understudy::runtime {

// For whatever an entry wakes by itself. Call it before applying the entry.
void begin_first_turn();
// For the control.
void begin_round(const tcp::Round& round);
// Timers fire only in such an entry, or they could have many turns for each that input gets.
bool entry_begins_round();
// Call when no thread can run, or the stage is full. False if the entry has no more to give.
bool begin_next_turn();
// Ends the entry's last turn.
std::vector<uint32_t> take_turn_times();

bool awaits_round();

}  // namespace understudy::runtime
