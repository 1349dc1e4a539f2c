// An instruction in a slow loop, at which the runtime counts passes. See memory/counting.h.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace understudy::runtime {

struct CountingPoint {
  // The process that was found in the loop.
  struct Finder {
    int32_t process = 0;   // Zero stands for all, from their first instructions.
    bool is_fork = false;  // It had neither run a program of its own, nor read from a client.
  };

  uint64_t file = 0;    // A hash of its path and size.
  uint64_t offset = 0;  // In that file.
  uint64_t code = 0;    // A hash of the instructions there.
  uint64_t weight = 0;  // How many instructions one pass took.
  Since<8, Finder> finder;

  bool is_at(const CountingPoint& other) const {
    return file == other.file && offset == other.offset && code == other.code;
  }
};

// The points that one runtime proposes. They follow from its timing, so only the log makes them
// count. The reader may be another process.
class ProposedPoints {
 public:
  void add(const CountingPoint& point) {
    Slot& slot = slots_[count_ % kSlots];
    slot.file = point.file;
    slot.offset = point.offset;
    slot.code = point.code;
    slot.weight = static_cast<uint16_t>(point.weight);
    slot.is_fork = point.finder.value.is_fork;
    slot.process = point.finder.value.process;
    ++count_;
  }

  uint64_t count() const { return count_; }

  // The latest few, of those that came after so many others.
  std::vector<CountingPoint> after(uint64_t seen) const {
    for (;;) {
      const uint64_t end = count_;
      std::vector<CountingPoint> points;
      // The slot after the last may be half written.
      for (uint64_t next = std::max(seen, end - std::min(end, kSlots - 1)); next < end; ++next) {
        const Slot& slot = slots_[next % kSlots];
        points.push_back(
            {slot.file, slot.offset, slot.code, slot.weight, {{slot.process, slot.is_fork != 0}}});
      }
      if (count_ == end) return points;
    }
  }

 private:
  static constexpr uint64_t kSlots = 32;

  // Version 7 gives all of the last word to the weight, and so leaves zeros in the rest.
  struct Slot {
    std::atomic<uint64_t> file, offset, code;
    std::atomic<uint16_t> weight, is_fork;
    std::atomic<int32_t> process;
  };
  static_assert(sizeof(Slot) == 32);

  std::atomic<uint64_t> count_ = 0;
  std::array<Slot, kSlots> slots_{};
};

}  // namespace understudy::runtime
