// A replica's log and checkpoint in its state folder, within its share of the disk.
#pragma once

#include "log/disk/store.h"
#include "replica/policy/log_lateness.h"
#include "replica/process/block_examiner.h"
#include "replica/process/checkpoint_fetcher.h"
#include "replica/process/checkpoint_source.h"
#include "replica/process/disk_share.h"
#include "replica/process/folder_probe.h"
#include "replica/process/state_folder.h"

namespace understudy::replica {

// The log's disk has failed, or holds a damaged entry. A new Process recovers what it can.
class LogFailure : public Error {
 public:
  using Error::Error;
};

class LocalStorage final : public Storage {
 public:
  // It does not touch `core` before the loop runs.
  LocalStorage(EventLoop& loop, Core& core, const Membership& membership, const StateFolder& state);
  ~LocalStorage() override;

  // See log::Store::fall_back().
  static void fall_back(const StateFolder& state);

  log::Recovered take_recovered() { return store_.take_recovered(); }
  // Call it whenever the membership has changed.
  void configure();
  // From one who copies or reads the checkpoint.
  void accept(link::Link link) { source_.accept(std::move(link)); }

  // Before the core's turn. Throws a LogFailure.
  void hand_in_results();
  // After it.
  void turn(Instant now);
  void flush() { store_.flush(); }
  Instant deadline() const { return store_.deadline(); }

  // The checkpoints that a commit should keep for those who read the files from outside.
  std::vector<Index> checkpoints_being_read() const;
  void hang_up_on_readers() { source_.hang_up_on_readers(); }

  // As in LogWait, after the last turn.
  static Instant log_wait();
  log::Holdings holdings() const;
  uint64_t log_size() const;
  uint64_t volume_room() const;
  std::optional<CheckpointFetcher::Progress> transfer() const { return fetcher_.progress(); }
  void limit_copies(uint64_t bytes_per_second) { fetcher_.limit_copies(bytes_per_second); }
  void prefill(Slot peer) { fetcher_.prefill(membership_, peer); }
  const std::optional<CheckpointFetcher::Prefill>& last_prefill() const {
    return fetcher_.last_prefill();
  }
  std::string why_no_copy_fits() const { return fetcher_.refusal(); }
  bool disk_is_full() const { return std::min(disk_.free, log_disk().free) < kLeastFree; }
  Scrubber::Figures scrub_figures() const { return scrubber_.figures(); }
  std::vector<volume::BlockName> take_bad_blocks() { return scrubber_.take_bad_blocks(); }

  void ask_disk(log::DiskRequest request) override { store_.submit(std::move(request)); }
  uint64_t spare_log_room() const override;
  uint64_t utmost_log_room() const override { return log_disk().free / (1 + log_disk().sharers); }
  std::optional<CheckpointNote> stored_checkpoint() override;
  void fetch_checkpoint(Slot peer, Index at_least) override;
  void stop_fetching_checkpoint() override { fetcher_.stop(); }
  std::optional<Duration> time_left_to_copy() const override;
  bool lacks_room_for_both() const override { return fetcher_.lacks_room_for_both(); }
  void vet_checkpoint() override { fetcher_.vet_checkpoint(); }
  bool checkpoint_is_dispensable() const override { return fetcher_.checkpoint_is_dispensable(); }
  void give_up_checkpoint() override { fetcher_.give_up_checkpoint(); }
  void fetch_image(Slot peer, uint64_t files_hash) override {
    fetcher_.fetch_image(membership_, peer, files_hash);
  }
  void stop_fetching_image() override { fetcher_.stop(); }
  bool mend_checkpoint() override;
  void examine_blocks(std::vector<volume::BlockName> blocks, bool everywhere) override {
    examiner_.examine(membership_, std::move(blocks), everywhere);
  }
  void stop_examining() override { examiner_.stop(); }
  std::vector<Index> checkpoints_being_copied() const override;
  Duration folder_wait(Instant now) const override { return probe_ ? probe_->overdue(now) : 0ns; }

 private:
  uint64_t log_room() const;
  const DiskShare& log_disk() const { return state_.log_folder() ? logs_own_disk_ : disk_; }
  std::function<void(DiskShare)> measurer_of(DiskShare& disk, EventLoop& loop);

  Core& core_;
  const Membership& membership_;
  const StateFolder& state_;
  DiskShare disk_;
  DiskShare logs_own_disk_;
  log::Store store_;
  LogLateness lateness_;
  DiskWatcher disk_watcher_;
  std::optional<DiskWatcher> log_disk_watcher_;
  std::optional<FolderProbe> probe_;  // Of the state folder, if the log is not in it.
  Scrubber scrubber_;
  CheckpointSource source_;
  CheckpointFetcher fetcher_;
  BlockExaminer examiner_;
};

}  // namespace understudy::replica
