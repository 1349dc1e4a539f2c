// What clients can make a group hold.
//
// Each connection has a floor, which it may always fill, and borrows the rest from a budget. A
// window is never taken back, so nor is a floor. Instead, one that is given beside n connections is
// at most an nth of a pool. The kth oldest has always had k - 1 others beside it, so all floors sum
// to a harmonic series, in any order of opening and closing, and no leader need count them.
#pragma once

#include <algorithm>
#include <bit>

#include "base/bytes.h"

namespace understudy::tcp {

inline constexpr size_t kLeastFloor = 4 * kKiB;
inline constexpr size_t kFullFloor = 128 * kKiB;
inline constexpr size_t kFullOutputFloor = 32 * kKiB;
// Either direction's buffer grows by what has passed through it, up to this.
inline constexpr size_t kLargestBuffer = 4 * kMiB;
// For all connections together, in one direction, beyond their floors.
inline constexpr size_t kLargestBudget = 256 * kMiB;

// Input is reported as consumed, and the window is moved, in steps of at least this.
inline size_t window_step(size_t buffer) {
  return std::clamp(buffer, kLeastFloor, kFullFloor) / 4;
}

struct Floors {
  size_t pool = 0;  // Zero for no bound.
  // Input beyond the budget, of ended connections or lent by Seats. It counts as more connections.
  size_t left_over = 0;

  size_t among(size_t connections) const {
    if (pool == 0) return kFullFloor;
    return std::bit_floor(
        std::clamp(pool / std::max<size_t>(count(connections), 1), kLeastFloor, kFullFloor));
  }
  bool admit_one_beside(size_t connections) const {
    return pool == 0 || count(connections) < pool / (kLeastFloor / 4);
  }

  size_t count(size_t connections) const { return connections + left_over / kLeastFloor; }
  bool operator==(const Floors&) const = default;
};

// The parts of the server's memory limit. journal/buffer-budget.md adds them up.
struct Budget {
  size_t memory = SIZE_MAX;

  // Both are beyond the floors.
  size_t output() const { return std::min(memory / 4, kLargestBudget); }
  size_t input() const { return std::min(memory / 16, kLargestBudget); }
  size_t seats() const { return std::max<size_t>(memory / 32 / kFullFloor, 1); }
  size_t pool_of_floors() const { return std::max(memory / 32, kFullFloor); }
  // It is reached only after the limit has fallen.
  size_t most_held() const { return memory / 2; }
};

}  // namespace understudy::tcp
