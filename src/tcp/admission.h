// Decides which SYNs to log, so that a flood neither exhausts us nor shuts real clients out.
//
// SYN cookies would acknowledge a SYN that is not in the log. Instead, once the half-open pool is
// crowded, the rest of it is kept for SYNs that come a second time, as real ones do and forged ones
// rarely. A flood can repeat itself, so the last places are kept for addresses that have completed
// a handshake.
#pragma once

#include "tcp/table.h"

namespace understudy::tcp {

class Admission {
 public:
  static constexpr size_t kCrowded = 16384;
  static constexpr size_t kClosedToStrangers = kCrowded + kCrowded / 2;
  static constexpr size_t kMaxHalfOpen = 2 * kCrowded;
  static constexpr size_t kMaxConnections = 256 * kKiB;
  // In a crowded pool, a handshake that has taken this long gives way to a new one.
  static constexpr Duration kGrace = 1s;

  explicit Admission(uint64_t seed) : turned_away_(seed, kMiB) {}

  bool admits(const Segment& syn, const Table& table, size_t half_open, size_t connections) {
    if (half_open >= kMaxHalfOpen || connections >= kMaxConnections) return false;
    if (half_open < kCrowded || table.knows(syn.source.address)) return true;
    if (turned_away_.contains(table.word_of(flow_key(syn)), syn.sequence))
      return half_open < kClosedToStrangers;
    turned_away_.add(table.word_of(flow_key(syn)), syn.sequence);
    return false;
  }

 private:
  Recollection<> turned_away_;
};

}  // namespace understudy::tcp
