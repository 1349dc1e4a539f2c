// Copies a peer's checkpoint or its memory image, or mends this replica's own, on another thread.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/event_loop.h"
#include "link/transport/client.h"
#include "replica/core.h"
#include "replica/process/copy_room.h"
#include "replica/process/membership.h"
#include "replica/process/scrubber.h"
#include "volume/transfer.h"

namespace understudy::replica {

class CheckpointFetcher {
 public:
  struct Progress {
    std::string from;
    volume::TransferProgress transfer;
    std::optional<double> seconds_left;
  };

  struct Prefill {
    bool has_ended = false;
    std::string failure;
  };

  CheckpointFetcher(EventLoop& loop, Core& core, Scrubber& scrubber, Path volume)
      : loop_(loop), core_(core), scrubber_(scrubber), volume_(std::move(volume)) {}

  // Goes on from what earlier attempts fetched.
  void fetch(const Membership& membership, Slot peer, Index at_least);
  // The same for a replica that waits for its seat. The core is not told, and its own first copy
  // goes on from there. Does nothing while one is under way.
  void prefill(const Membership& membership, Slot peer);
  const std::optional<Prefill>& last_prefill() const { return prefill_; }
  // In bytes a second, also for the one under way. Zero for no limit.
  void limit_copies(uint64_t rate) { rate_ = rate; }
  // As in Storage.
  bool lacks_room_for_both() const { return lacks_room_; }
  void vet_checkpoint() { vets_checkpoint_ = true; }
  bool checkpoint_is_dispensable() const { return is_vetted_; }
  void give_up_checkpoint() { gives_up_checkpoint_ = true; }
  void fetch_image(const Membership& membership, Slot peer, uint64_t files_hash);
  void stop() { thread_.request_stop(); }
  // Content that is nowhere to be had stays as it is. For any other such block, the checkpoint gets
  // one try with nothing mended: the server may never need that block.
  void mend(const Membership& membership);
  // Gives up a copy whose source the log's own links have lost, which they notice far sooner.
  void watch_source();
  // Forgets those attempts and lets go of the volume, so that the runtime may open it.
  void release();
  std::optional<Progress> progress() const;
  // Why the last copy could not fit, even in the old checkpoint's place. Empty if it could.
  std::string refusal() const;

 private:
  using Job = std::function<volume::Committed(const std::stop_token&)>;

  // Runs on the loop, with the checkpoint or else with the reason.
  using Ended = std::function<void(const std::optional<CheckpointNote>&, const std::string&)>;

  void start(std::string purpose, Job job);
  void start(std::string purpose, Job job, Ended ended);
  void copy(const Membership& membership, Slot peer, const std::stop_token& stop);
  void commit_staged(link::Client& client, const std::stop_token& stop);
  void vet(const Membership& membership, Slot peer, const std::stop_token& stop);
  void copy_past_damage(const Membership& membership, Slot peer, const std::stop_token& stop);
  volume::Committed borrow_bad_blocks(const Membership& membership, const std::stop_token& stop);
  bool would_fit_alone(uint64_t margin) const;
  void require_room(const CopyRoom& room);
  void erase_checkpoint();
  void set_refusal(std::string refusal);
  void set_progress(std::optional<Progress> progress);

  EventLoop& loop_;
  Core& core_;
  Scrubber& scrubber_;
  Path volume_;
  std::optional<Slot> source_;
  std::optional<Prefill> prefill_;
  std::unique_ptr<volume::Sink> sink_;
  volume::OnDamage on_loss_ = volume::OnDamage::kThrow;
  std::optional<uint64_t> tried_unmended_;  // That checkpoint's identity.
  std::atomic<bool> needs_source_ = false;
  std::atomic<uint64_t> rate_ = 0;
  std::atomic<bool> lacks_room_ = false;
  bool vets_checkpoint_ = false;
  std::atomic<bool> is_vetted_ = false;
  bool gives_up_checkpoint_ = false;
  mutable std::mutex mutex_;
  std::optional<Progress> progress_;
  std::string refusal_;
  std::jthread thread_;
};

}  // namespace understudy::replica
