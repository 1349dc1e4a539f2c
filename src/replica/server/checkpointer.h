// Has the runtime cut, write and commit checkpoints.
//
// A cut of the server's memory stops it, and slows it for a while. So a leader gives the backups
// turns. It cuts only its files at the same entry, and borrows the memory image once the backup has
// committed it. One machine's wrong memory must not reach two disks, so both then sweep their
// memory, and must agree. Any replica cuts by itself if that does not bring a checkpoint in time.
//
// A replica that was rebuilt has its source's memory too, so the leader has that compared with the
// third's. It also has the third settle a dispute.
#pragma once

#include "replica/group/view.h"
#include "replica/policy/checkpoint_schedule.h"
#include "replica/server/deaths.h"
#include "replica/server/execution.h"

namespace understudy::replica {

class Checkpointer {
 public:
  struct Figures {
    uint64_t count = 0;
    uint64_t borrowed = 0;  // Of those, with a backup's memory image.
    uint64_t refused = 0;   // Images, since their makers' memory differed.
    uint64_t bytes = 0;     // Of the last one.
    Duration pause{};       // The longest.
  };

  // This replica's copy of the server.
  struct Copy {
    const Execution& execution;
    const Deaths& deaths;
    Index checkpoint = 0;
    Duration lag{};
  };

  Checkpointer(const GroupView& group, const Environment& environment)
      : group_(group), environment_(environment) {}

  void runtime_restored(const CheckpointNote& checkpoint, Instant now);
  // The replica has another stored checkpoint than the one that it last committed.
  void adopt(const CheckpointNote& checkpoint);
  void runtime_stopped() { give_up(); }
  void written(const runtime::CheckpointWritten& said, Instant now);
  CheckpointNote committed(const runtime::CheckpointCommitted& said, Instant now);
  void leader_said(const Appointment& said);
  void swept(const runtime::Swept& said);
  // Empty if that failed.
  void image_fetched(Bytes image);
  // Asks for one of this replica's own, at or after that entry.
  void want(Index index) { wanted_ = std::max(wanted_, index); }
  // Has the next one write all of the server's memory, and not only what has changed.
  void want_memory_rewritten() { rewrite_is_wanted_ = true; }

  // Only while the copy is sound.
  void turn(const Copy& copy, Instant now);
  // If so, it needs a turn before the next entry is delivered.
  bool acts_after(Index entry) const { return next_ && next_->entry == entry; }

  // The cut of the server's memory, until its commit.
  std::optional<Index> cutting() const {
    return phase_ != Phase::kIdle && !loan_ ? std::optional(index()) : std::nullopt;
  }
  // The same, while the runtime works on it.
  std::optional<Index> in_progress() const {
    return phase_ != Phase::kWritten ? cutting() : std::nullopt;
  }
  // Nothing else may write to the stored checkpoint meanwhile.
  bool is_fetching() const { return is_fetching_; }
  const std::optional<SweepNews>& sweep() const { return sweep_; }
  Comparisons compared() const { return latest_of(compared_, group_.peers.compared()); }
  const std::optional<MemoryOrigin>& unchecked() const { return unchecked_; }
  // Whether a replay from that checkpoint would end a dispute.
  bool replay_would_decide(const CheckpointNote& checkpoint) const;
  // Whether three copies of the server run, and each has a vote.
  bool has_arbiter(Instant now) const;
  std::optional<Slot> twin(Instant now) const;
  // Whether a sweep may yet have this replica copy another checkpoint.
  bool awaits_check() const;
  bool is_sweeping() const { return sweep_ && !sweep_->hash; }
  const Figures& figures() const { return figures_; }

 private:
  enum class Phase : uint8_t { kIdle, kWriting, kWritten, kCommitting };

  struct Loan {
    Slot maker = 0;
    Index entry = 0;
    uint64_t files_hash = 0;
    std::optional<Bytes> image;
    bool is_swept = false;
    bool is_checked = false;

    bool is_complete() const { return image && !image->empty() && is_checked; }
  };

  // A leader's sweep, until it is compared.
  struct Check {
    Slot backup = 0;
    Index after = 0;
    bool of_twin = false;
    uint64_t starts = 0;
  };

  // What peers ask of this replica.
  struct Wishes {
    Index at_least = 0;
    bool for_present = false;
  };

  Index index() const { return note_.base.position.index; }
  Wishes wishes(Index checkpoint, Instant now) const;
  void give_turn(Slot maker, Instant now);
  Index appoint(Slot maker, Appointment::Task task, uint64_t log_room = 0);
  void review_origin(Instant now);
  bool has_twins(Instant now) const;
  std::optional<Slot> unchecked_source(Instant now) const;
  std::optional<Slot> third_witness(Instant now) const;
  void begin_check(Slot backup, uint64_t log_room, Instant now);
  std::optional<SweepNews> backups_sweep(Instant now) const;
  bool check_has_failed(Instant now) const;
  void compare_sweeps(Instant now);
  bool loan_has_failed(Instant now) const;
  void follow_loan(bool must_end, Instant now);
  void fail_loan(Instant now);
  void give_up();
  void begin_sweep();
  void cut(const Execution& execution, Instant now);
  void commit();

  GroupView group_;
  Environment environment_;
  CheckpointSchedule schedule_;
  uint64_t room_left_ = 0;
  Index wanted_ = 0;
  bool rewrite_is_wanted_ = false;
  std::optional<Appointment> next_;
  std::optional<SweepNews> sweep_;
  Index swept_until_ = 0;
  std::optional<Check> check_;
  Instant next_check_;  // Of a source.
  Comparisons compared_;
  uint64_t starts_ = 0;  // Of the server.
  uint64_t compared_in_start_ = 0;
  std::optional<MemoryOrigin> unchecked_;
  bool has_cut_since_copy_ = false;
  bool has_waited_enough_ = false;
  Instant restored_at_;

  // Of the last cut.
  Phase phase_ = Phase::kIdle;
  CheckpointNote note_;
  bool is_rewriting_ = false;
  Instant cut_at_;
  Duration took_{};

  std::optional<Loan> loan_;
  bool is_fetching_ = false;
  std::optional<Slot> failed_maker_;  // Since the last commit.
  Instant settled_at_;                // As the leader.
  Backoff loans_{200ms, 20s};
  Figures figures_;
};

}  // namespace understudy::replica
