// Decides when to cut and when to commit checkpoints, and follows the one in progress.
#pragma once

#include <optional>

#include "replica/group/messages.h"
#include "runtime/channel/protocol.h"

namespace understudy::replica {

// What a stretch of log counts for against `log_size`. An entry that is written alone takes a whole
// disk block.
constexpr uint64_t log_weight(uint64_t entries, uint64_t payload_bytes) {
  return payload_bytes + entries * 4 * kKiB;
}

class CheckpointSchedule {
 public:
  struct Figures {
    uint64_t count = 0;
    uint64_t bytes = 0;  // Of the last one.
    Duration pause{};    // The longest.
  };

  // Forgets the checkpoint in progress, which died with its runtime.
  void restart(uint64_t log_size, uint64_t random, Instant now);
  void count_entry(size_t payload_size) { logged_since_cut_ += log_weight(1, payload_size); }
  void set_log_size(uint64_t bytes);
  // By how much the log may outgrow its size, to put off a cut that would be noticed.
  void set_spare_room(uint64_t bytes) { spare_room_ = bytes; }
  void set_peer_is_cutting(bool cutting) { peer_is_cutting_ = cutting; }
  // Someone wants a checkpoint at or after this index.
  void wanted_at(Index index) { wanted_ = std::max(wanted_, index); }

  // `committed` is the present checkpoint's index, and `delivered` where a cut would fall.
  // A replica that someone is waiting for cuts only when it must.
  bool cut_is_due(Index committed, Index delivered, bool awaited, Instant now) const;
  void cut(CheckpointNote note, uint64_t random, Instant now);
  void written(const runtime::CheckpointWritten& written, Instant now);
  // A commit would make a peer that is copying the present checkpoint start another round, so it
  // waits for that peer while the log has room and nobody wants a later one.
  bool commit_is_due(Index committed, Index verified, bool being_copied) const;
  void commit() { phase_ = Phase::kCommitting; }
  CheckpointNote committed(Instant now);

  // The cut that the runtime is writing or committing.
  std::optional<Index> in_progress() const {
    const bool busy = phase_ == Phase::kWriting || phase_ == Phase::kCommitting;
    return busy ? std::optional(note_.base.position.index) : std::nullopt;
  }
  bool is_idle() const { return phase_ == Phase::kIdle; }
  const Figures& figures() const { return figures_; }

 private:
  enum class Phase : uint8_t { kIdle, kWriting, kWritten, kCommitting };

  void draw_spacing(uint64_t random);

  Phase phase_ = Phase::kIdle;
  CheckpointNote note_;
  uint64_t log_size_ = 0;
  uint64_t spare_room_ = 0;
  uint64_t spacing_ = 0;
  Duration gap_{};
  bool peer_is_cutting_ = false;
  uint64_t logged_since_cut_ = 0;
  Index wanted_ = 0;
  Instant cut_at_;
  Instant idle_since_;
  Duration writing_took_{};
  Figures figures_;
};

}  // namespace understudy::replica
