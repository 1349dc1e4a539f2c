// When a replica needs a new checkpoint.
#pragma once

#include <algorithm>

#include "log/protocol/node.h"

namespace understudy::replica {

// What a stretch of log counts for against `log_size`. An entry that is written alone takes a whole
// disk block.
constexpr uint64_t log_weight(uint64_t entries, uint64_t payload_bytes) {
  return payload_bytes + entries * 4 * kKiB;
}

inline uint64_t log_weight(const log::Node& node, Index after, Index last) {
  after = std::clamp(after, node.first_index(), last);
  return log_weight(last - after, node.base_at(last).bytes - node.base_at(after).bytes);
}

class CheckpointSchedule {
 public:
  // A leader that is due gives a backup its turn. Any replica that is overdue cuts by itself.
  enum class Need : uint8_t { kNone, kDue, kOverdue };

  // The last checkpoint.
  struct Cost {
    Duration took{};
    uint64_t bytes = 0;
    uint64_t logged = 0;  // From its cut to its commit.
  };

  CheckpointSchedule() = default;
  // From a commit or a restore. Replicas that stop together cannot stand in for each other, so the
  // clock makes each slot overdue at another time.
  CheckpointSchedule(Instant now, const Cost& last, Slot slot = 0)
      : last_(last),
        gap_(std::max(kShortestGap, 2 * last.took)),
        grace_(2 * gap_ + slot * gap_ / 4),
        rested_at_(now + gap_) {}

  // `logged` is the weight of the log since the checkpoint, and `room` what it may come to.
  static uint64_t room_left(uint64_t logged, uint64_t room) {
    return std::max(room / 4 * 3, logged) - logged;
  }

  // One that `can_wait`, for a backup or to catch up first, does so for as long as there is room.
  Need need(uint64_t logged, uint64_t room, Instant now, bool can_wait = false) {
    // Light traffic can still be slow to run again, so time alone also brings a checkpoint.
    if (logged < worth_a_checkpoint(room) && (now < rested_at_ || logged < 2 * kMiB))
      return Need::kNone;
    overdue_at_ = std::min(overdue_at_, now + grace_);
    const bool is_late = now >= overdue_at_ && !can_wait;
    return room_left(logged, room) == 0 || is_late ? Need::kOverdue : Need::kDue;
  }

  void restart_grace() { overdue_at_ = kNever; }

 private:
  static constexpr Duration kShortestGap = 20s;
  // So checkpoints are a fifth of what the disk writes.
  static constexpr uint64_t kLogPerByte = 4;
  // After a power loss, clients wait 3 s while an ordinary disk reads so much.
  static constexpr uint64_t kLongLog = kGiB;

  // The next must have room to take twice as long as the last. Uploads add to a checkpoint's bytes
  // as fast as to the log, so a long log waits only until the disk has rested as long as that took.
  uint64_t worth_a_checkpoint(uint64_t room) const {
    const uint64_t after_a_rest = std::max(kLongLog, 2 * last_.logged);
    return std::max(room / 8, std::min({kLogPerByte * last_.bytes, after_a_rest,
                                        room_left(2 * last_.logged, room)}));
  }

  Cost last_;
  Duration gap_{};
  Duration grace_{};
  Instant rested_at_;
  Instant overdue_at_ = kNever;
};

}  // namespace understudy::replica
