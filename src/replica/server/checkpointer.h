// Has the runtime cut, write and commit checkpoints.
//
// A cut of the server's memory stops it, and slows it for a while. So a leader gives the backups
// turns. It cuts only its files at the same entry, and borrows the memory image once the backup has
// committed it. One machine's wrong memory must not reach two disks, so both then sweep their
// memory, and must agree. Any replica cuts by itself if that does not bring a checkpoint in time.
#pragma once

#include "replica/group/view.h"
#include "replica/policy/checkpoint_schedule.h"
#include "replica/server/deaths.h"
#include "replica/server/execution.h"
#include "replica/server/sweeps.h"

namespace understudy::replica {

class Checkpointer {
 public:
  struct Figures {
    uint64_t count = 0;
    uint64_t borrowed = 0;  // Of those, with a backup's memory image.
    uint64_t refused = 0;   // Backups' memories, since a sweep found them to differ.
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

  Checkpointer(const GroupView& group, const Environment& environment, OwnMemory& memory)
      : group_(group), environment_(environment), memory_(memory) {}

  void runtime_restored(Instant now);
  void runtime_stopped() { give_up(); }
  void written(const runtime::CheckpointWritten& said, Instant now);
  CheckpointNote committed(const runtime::CheckpointCommitted& said, Instant now);
  void leader_said(const Appointment& said);
  void swept(const runtime::Swept& said) { sweeps_.swept(said); }
  // Empty if that failed.
  void image_fetched(Bytes image);
  // Asks for one of this replica's own, at or after that entry.
  void want(Index index) { wanted_ = std::max(wanted_, index); }
  // The same, for an operator. It waits while it would cost the group its last agreed checkpoint.
  void request(Index index) { requested_ = std::max(requested_, index); }
  // Has the next one write all of the server's memory, and not only what has changed.
  void want_memory_rewritten() { rewrite_is_wanted_ = true; }

  // Only while the copy is sound.
  void turn(const Copy& copy, Instant now);
  // If so, it needs a turn before the next entry is delivered.
  bool acts_after(Index entry) const { return next_ && next_->entry == entry; }

  // The cut of the server's memory, until its commit.
  std::optional<Index> cutting() const {
    return phase_ != Phase::kIdle && !borrowing_ ? std::optional(index()) : std::nullopt;
  }
  // The same, while the runtime works on it.
  std::optional<Index> in_progress() const {
    return phase_ != Phase::kWritten ? cutting() : std::nullopt;
  }
  // Nothing else may write to the stored checkpoint meanwhile.
  bool is_fetching() const { return is_fetching_; }
  void take_verdict() { sweeps_.take_verdict(); }
  const Sweeps& sweeps() const { return sweeps_; }
  Figures figures() const {
    Figures all = figures_;
    all.refused = sweeps_.differences();
    return all;
  }

 private:
  enum class Phase : uint8_t { kIdle, kWriting, kWritten, kCommitting };

  struct Borrowing {
    Slot maker = 0;
    Index entry = 0;
    uint64_t files_hash = 0;
    std::optional<Bytes> image;
    bool is_swept = false;
    std::optional<bool> matched;

    bool is_complete() const { return image && !image->empty() && matched == true; }
  };

  // What peers ask of this replica.
  struct Wishes {
    Index at_least = 0;
    bool for_present = false;
    bool for_last_cut = false;  // And not for the present one.
  };

  Index index() const { return note_.base.position.index; }
  std::optional<Slot> lender() const {
    return borrowing_ ? std::optional(borrowing_->maker) : std::nullopt;
  }
  Wishes wishes(Index checkpoint, Instant now) const;
  bool whole_group_replays(const Copy& copy, Instant now) const;
  void make_way(const Copy& copy, Instant now);
  bool admits_request(Instant now);
  void give_turn(Slot maker, Instant now);
  bool borrowing_has_failed(Instant now) const;
  void follow_borrowing(bool must_end, Instant now);
  void fail_borrowing(Instant now);
  void give_up();
  void note_cost(uint64_t bytes, Instant now);
  void cut(const Execution& execution, Instant now);
  void commit();

  GroupView group_;
  Environment environment_;
  OwnMemory& memory_;
  Sweeps sweeps_{group_, environment_, memory_};
  CheckpointSchedule schedule_;
  uint64_t room_left_ = 0;
  Index wanted_ = 0;
  Index requested_ = 0;
  Instant needed_until_;  // The present checkpoint, if it is the last that is agreed.
  Index newest_ = 0;      // The last that it has committed.
  bool rewrite_is_wanted_ = false;
  std::optional<Appointment> next_;

  // Of the last cut.
  Phase phase_ = Phase::kIdle;
  CheckpointNote note_;
  bool is_rewriting_ = false;
  Instant cut_at_;
  CheckpointSchedule::Cost cost_;

  std::optional<Borrowing> borrowing_;
  bool is_fetching_ = false;
  std::optional<Slot> failed_maker_;  // Since the last commit.
  bool has_given_up_cut_ = false;     // Likewise.
  Instant settled_at_;                // As the leader.
  Backoff borrowings_{200ms, 20s};
  Figures figures_;
};

}  // namespace understudy::replica
