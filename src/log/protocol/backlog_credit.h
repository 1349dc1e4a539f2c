// How much a leader may send of its backlog to a follower that commits do not need.
//
// At full speed it would fill the leader's card, and clients would queue behind it. So it goes in
// lots, of which two are under way. The follower also gets a quarter more than the log grows by,
// and so catches up whatever clients do.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/position.h"
#include "base/time.h"

namespace understudy::log {

class BacklogCredit {
 public:
  struct Reading {
    uint64_t logged = 0;  // In the whole log, in bytes.
    Index sent = 0;
    Index received = 0;
    Duration distance{};
    bool clients_wait = false;
  };

  explicit BacklogCredit(uint64_t logged) : logged_(logged) {}

  bool allows_more(const Reading& reading, Instant now) {
    const auto added = static_cast<int64_t>(reading.logged - logged_);
    logged_ = reading.logged;
    credit_ = std::min(credit_ + added + added / 4, kMostCredit);
    // A card takes turns among its sockets, so replies can wait there while lots pass at once.
    const bool is_time = !reading.clients_wait || now >= granted_at_ + kSlowestLots;
    if (credit_ <= 0 && reading.received >= lot_before_ && is_time) {
      credit_ += kLot + reading.distance / kTimePerByte;
      lot_before_ = reading.sent;
      granted_at_ = now;
    }
    return credit_ > 0;
  }

  void spend(uint64_t bytes) { credit_ -= static_cast<int64_t>(bytes); }

 private:
  static constexpr int64_t kLot = kMiB;
  // A long path holds more: two lots then carry 100 MB/s.
  static constexpr Duration kTimePerByte = 20ns;
  static constexpr Duration kSlowestLots = 500ms;
  // What a follower's disk may leave unused in a hiccup: 80 ms of it at peak load.
  static constexpr int64_t kMostCredit = 16 * kMiB;

  uint64_t logged_;
  int64_t credit_ = 0;
  Index lot_before_ = 0;  // Its last entry.
  Instant granted_at_;
};

}  // namespace understudy::log
