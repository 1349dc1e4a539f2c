#include "replica/policy/checkpoint_schedule.h"

namespace understudy::replica {
namespace {

// Light traffic can still be slow to run again, so time alone also brings a checkpoint.
constexpr Duration kLongestGap = 60s;
constexpr Duration kShortestGap = 45s;
// Replicas that stop together cannot stand in for each other.
constexpr Duration kWaitForPeersCut = 30s;
// Writing checkpoints takes at most a fifth of the time, unless the log would outgrow its size.
constexpr int kRestFactor = 4;

}  // namespace

void CheckpointSchedule::restart(uint64_t log_size, uint64_t random, Instant now) {
  phase_ = Phase::kIdle;
  log_size_ = log_size;
  logged_since_cut_ = 0;
  idle_since_ = now;
  draw_spacing(random);
}

void CheckpointSchedule::set_log_size(uint64_t bytes) {
  log_size_ = bytes;
  spacing_ = std::clamp(spacing_, bytes / 8, bytes / 4);
}

// Random, so that the replicas of a group, and groups on one machine, do not pause together.
void CheckpointSchedule::draw_spacing(uint64_t random) {
  spacing_ = log_size_ / 8 + random % (log_size_ / 8 + 1);
  gap_ = kLongestGap - Duration(random % (kLongestGap - kShortestGap).count());
}

bool CheckpointSchedule::cut_is_due(Index committed, Index delivered, bool awaited,
                                    Instant now) const {
  if (phase_ != Phase::kIdle || delivered == committed) return false;
  if (wanted_ > committed && delivered >= wanted_) return true;
  if (logged_since_cut_ >= log_size_ / 2 + spare_room_ + spacing_) return true;
  const Duration rest = now - idle_since_;
  if (rest < kRestFactor * writing_took_) return false;
  if (!awaited && logged_since_cut_ >= spacing_) return true;
  return rest >= gap_ + (peer_is_cutting_ ? kWaitForPeersCut : 0s) && logged_since_cut_ >= 4 * kMiB;
}

void CheckpointSchedule::cut(CheckpointNote note, uint64_t random, Instant now) {
  phase_ = Phase::kWriting;
  note_ = std::move(note);
  logged_since_cut_ = 0;
  cut_at_ = now;
  draw_spacing(random);
}

void CheckpointSchedule::written(const runtime::CheckpointWritten& written, Instant now) {
  phase_ = Phase::kWritten;
  writing_took_ = now - cut_at_;
  figures_.bytes = written.bytes;
  figures_.pause = std::max(figures_.pause, written.pause);
}

bool CheckpointSchedule::commit_is_due(Index committed, Index verified, bool being_copied) const {
  if (phase_ != Phase::kWritten || verified < note_.base.position.index) return false;
  return !being_copied || wanted_ > committed || logged_since_cut_ >= log_size_ / 2 + spare_room_;
}

CheckpointNote CheckpointSchedule::committed(Instant now) {
  phase_ = Phase::kIdle;
  idle_since_ = now;
  ++figures_.count;
  return note_;
}

}  // namespace understudy::replica
