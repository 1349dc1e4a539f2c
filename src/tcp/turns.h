// Shares the server's time among connections, by choosing when it sees their input.
//
// Input is revealed in turns. A turn lasts until the server has nothing left to do, so its time is
// what that input cost, whichever threads did the work. The primary logs those times, and they
// price each connection's next bytes. A round holds as many turns as fit in its length.
// journal/fair-rounds.md has the reasons.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/time.h"
#include "tcp/byte_queue.h"
#include "tcp/round.h"

namespace understudy::tcp {

// One connection's. The end of its input counts as one more byte.
struct Account {
  // The owner keeps these four, and calls Turns::review() after a change.
  Offset arrived = 0;
  Offset read = 0;
  bool is_complete = false;
  bool is_watched = false;  // The server has looked at the input without taking it.

  bool is_in_line = false;
  bool is_visited = false;
  bool took_long = false;
  uint8_t untimed_turns = 0;
  std::chrono::duration<uint16_t, std::micro> visit_took{};
  Offset revealed = 0;
  Offset priced = 0;
  // Lately, so many bytes took so long.
  uint32_t bytes = 0;
  std::chrono::duration<uint32_t, std::nano> cost{};
  Duration used{};  // On the scale of Turns::fair_share_.
};

class Turns {
 public:
  using Id = uint64_t;

  class Accounts {
   public:
    // Null once the connection is gone.
    virtual Account* account_of(Id id) const = 0;

   protected:
    ~Accounts() = default;
  };

  explicit Turns(const Accounts& accounts) : accounts_(accounts) {}

  // Until the first round, this reveals all that has arrived.
  void review(Id id, Account& account) {
    if (account.revealed < account.arrived && !account.is_in_line) line_up(id, account);
  }

  void begin_round(const Round& round);
  void end_round() { spent_.fill(length_); }
  // Reveals the input of one connection, or of several cheap ones, and names them. None if the
  // round has no more to give. Numbers rise from turn to turn.
  const std::vector<Id>& begin_turn(uint64_t number);
  bool awaits_round() const;

  void fields(auto& archive) {
    archive(length_, lines_, spent_, fair_share_, closing_cost_, untimed_, awaited_turn_);
  }

 private:
  // In the order in which they are served. Each may take a round's length, so none starves.
  enum Line : uint8_t { kLight, kClosing, kCostly, kLines };

  // One connection's part in a turn.
  struct Part {
    uint64_t turn = 0;
    Id id = 0;
    Offset through = 0;
    Duration estimate{};
    bool closes = false;
  };

  void line_up(Id id, Account& account);
  bool has_time_for(Line line) const;
  Part plan(uint64_t turn, Id id, const Account& account) const;
  void serve(Line line, uint64_t turn);
  void reveal(const Part& part, Account& account, Line line);
  void learn(const Part& part, Duration took);

  const Accounts& accounts_;
  Duration length_{};  // Of this round.
  std::array<std::deque<Id>, kLines> lines_;
  std::array<Duration, kLines> spent_{};  // In this round, by the estimates.
  // The time that a connection would have had so far, had it always wanted more.
  Duration fair_share_{};
  Duration closing_cost_{};
  std::deque<Part> untimed_;
  uint64_t awaited_turn_ = 0;  // Some input stays hidden until this turn has been timed.
  std::vector<Id> chosen_;
};

}  // namespace understudy::tcp
