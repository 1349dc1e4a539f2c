// Copies a peer's checkpoint or its memory image, or mends this replica's own, on another thread.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/event_loop.h"
#include "replica/core.h"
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

  CheckpointFetcher(EventLoop& loop, Core& core, Scrubber& scrubber, Path volume)
      : loop_(loop), core_(core), scrubber_(scrubber), volume_(std::move(volume)) {}

  // Goes on from what earlier attempts fetched.
  void fetch(const Membership& membership, Slot peer, Index at_least);
  // As in Storage.
  bool lacks_room_for_both() const { return lacks_room_; }
  void give_up_checkpoint() { gives_up_checkpoint_ = true; }
  void fetch_image(const Membership& membership, Slot peer, uint64_t files_hash);
  void stop() { thread_.request_stop(); }
  // If some block is nowhere to be had, the checkpoint gets one try as it is: the server may never
  // need that block.
  void mend(const Membership& membership);
  // Gives up a copy whose source the log's own links have lost, which they notice far sooner.
  void watch_source();
  // Forgets those attempts and lets go of the volume, so that the runtime may open it.
  void release();
  std::optional<Progress> progress() const;

 private:
  using Job = std::function<volume::Committed(const std::stop_token&)>;

  void start(std::string purpose, Job job);
  void copy(const Membership& membership, Slot peer, const std::stop_token& stop);
  void copy_past_damage(const Membership& membership, Slot peer, const std::stop_token& stop);
  volume::Committed borrow_bad_blocks(const Membership& membership, const std::stop_token& stop);
  bool would_fit_alone(uint64_t margin) const;
  void erase_checkpoint();
  void set_progress(std::optional<Progress> progress);

  EventLoop& loop_;
  Core& core_;
  Scrubber& scrubber_;
  Path volume_;
  std::optional<Slot> source_;
  std::unique_ptr<volume::Sink> sink_;
  volume::OnDamage on_loss_ = volume::OnDamage::kThrow;
  std::optional<uint64_t> tried_unmended_;  // That checkpoint's identity.
  std::atomic<bool> lacks_room_ = false;
  bool gives_up_checkpoint_ = false;
  mutable std::mutex mutex_;
  std::optional<Progress> progress_;
  std::jthread thread_;
};

}  // namespace understudy::replica
