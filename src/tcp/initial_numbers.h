// Chooses our initial sequence numbers, so that a late packet of an earlier connection on the same
// ports acknowledges nothing that the new one will soon send. Without timestamps, nothing else may
// tell the two apart.
#pragma once

#include <vector>

#include "base/time.h"
#include "tcp/keyed_hash.h"
#include "tcp/sequence.h"

namespace understudy::tcp {

class InitialNumbers {
 public:
  explicit InitialNumbers(uint64_t seed) : seed_(seed) {}

  // In fixed memory: newer flows push out older ones at random.
  void note_end(uint64_t flow, uint32_t sequence) {
    ends_.resize(kSlots);
    const uint64_t hash = hash_for(flow);
    ends_[slot_of(hash)] = {mark_of(hash), sequence};
  }

  // RFC 6528, with Linux's quicker clock. A fast connection outruns even that, and each replica has
  // its own clock and secret.
  uint32_t choose(uint64_t flow, Instant now) const {
    const uint64_t hash = hash_for(flow);
    const uint32_t by_clock = hash + now.time_since_epoch() / 64ns;
    if (ends_.empty()) return by_clock;
    const End& end = ends_[slot_of(hash)];
    return end.mark == mark_of(hash) ? beyond(end.sequence, by_clock) : by_clock;
  }

  static uint32_t beyond(uint32_t end, uint32_t by_clock) {
    return precedes(end, by_clock) ? by_clock : end + kGap + by_clock % kGap;
  }

 private:
  static constexpr size_t kSlots = 65536;
  static constexpr uint32_t kGap = 65536;

  struct End {
    uint16_t mark = 0;
    uint32_t sequence = 0;
  };

  uint64_t hash_for(uint64_t flow) const { return keyed_hash(seed_, 0, flow, 0); }
  static size_t slot_of(uint64_t hash) { return (hash >> 32) % kSlots; }
  static uint16_t mark_of(uint64_t hash) { return hash >> 48 | 1; }

  uint64_t seed_;
  std::vector<End> ends_;  // Allocated on first use.
};

}  // namespace understudy::tcp
