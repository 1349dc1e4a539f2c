#include "runtime/checkpoint/checkpoint.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/host_resources.h"
#include "base/worker.h"
#include "runtime/carrier/shared_heap.h"
#include "runtime/checkpoint/image_set.h"
#include "runtime/checkpoint/memory_restore.h"
#include "runtime/checkpoint/shared_image.h"
#include "runtime/checkpoint/state.h"
#include "runtime/checkpoint/state_image.h"
#include "runtime/checkpoint/sweep.h"
#include "runtime/checkpoint/switch.h"
#include "runtime/fs/fs.h"
#include "runtime/host/aside.h"
#include "runtime/host/failure.h"
#include "runtime/host/replica.h"
#include "runtime/kernel/kernel.h"
#include "runtime/memory/use_meter.h"
#include "runtime/process/lifecycle.h"

namespace understudy::runtime {
namespace {

class Checkpoints {
 public:
  Checkpoints(volume::Volume& volume, const Path& state) : volume_(volume) {
    if (!exists(state / kFullImagesMarker)) pool_seed_ = volume.seed();
  }

  // The supervisor's threads encode the state while this carrier captures its memory.
  void cut(Index index, Bytes note, bool rewrite_memory) {
    const Instant start = Clock::now();
    INVARIANT(!images_);
    sweep_.reset();
    index_ = index;
    fs::prepare_cut();
    draft_.reset();
    for (size_t part = 0; part < kStateParts; ++part) {
      encoders_[part].begin(part, [this, part](uint64_t offset, ByteView bytes) {
        std::unique_lock lock(draft_mutex_);
        draft_made_.wait(lock, [this] { return draft_ != nullptr; });
        draft_->attach(part, offset, bytes);
      });
    }
    Carrier::supervisor().begin_call([&] {
      const std::lock_guard lock(draft_mutex_);
      draft_ = volume_.cut(index, std::move(note));
      if (rewrite_memory) draft_->share_no_attachment();
      draft_made_.notify_all();
    });
    for (const auto& [number, memory] : SharedMemory::all()) memory->freeze();
    images_ = std::make_unique<ImageSet>(pool_seed_, encoders_.size());
    Carrier::supervisor().finish_call();
    for (StateEncoder& encoder : encoders_) encoder.finish();
    for (StateEncoder& encoder : encoders_) {
      encoder.worker().submit([images = images_.get()] { images->help(); });
    }
    in_background([this] {
      while (const auto piece = frozen_pages().next()) attach_shared_piece(*piece, *draft_);
    });
    for (const auto& [number, memory] : SharedMemory::all()) {
      if (memory->was_shared_as_code) memory->thaw({0, memory->size()});
    }
    in_background([this, pause = Clock::now() - start] { write(pause); });
  }

  void cut_files(Index index, Bytes note) {
    const Instant start = Clock::now();
    index_ = index;
    fs::prepare_cut();
    draft_ = volume_.cut(index, std::move(note));
    in_background([this, pause = Clock::now() - start] {
      send_outcome(CheckpointWritten{index_, 0, pause, draft_->lend_attachments()});
    });
  }

  void commit(const std::vector<Index>& keep, const std::vector<Index>& read, const Bytes& image) {
    in_background([this, keep, read, image] {
      const uint64_t bytes = image.empty() ? 0 : draft_->take_attachments(image);
      std::exchange(draft_, nullptr)->commit_keeping(keep, read);
      send_outcome(CheckpointCommitted{index_, bytes});
    });
  }

  // A carrier takes one errand at a time.
  void begin_sweep(uint64_t log_room) {
    INVARIANT(!images_);
    sweep_.emplace(encoders_.front().worker(), log_room);
  }

  void advance_sweep(uint64_t entry_bytes) {
    if (sweep_) sweep_->advance(entry_bytes);
  }

 private:
  void write(Duration pause) {
    for (StateEncoder& encoder : encoders_) encoder.attach_rest();
    images_->attach_to(*draft_);
    const std::optional<uint64_t> bytes =
        draft_->write_unless([this] { return vitals().given_up_cut == index_; });
    finishing_ = std::exchange(images_, {});
    send_outcome(CheckpointWritten{index_, bytes.value_or(0), pause, 0, {!bytes}});
  }

  void in_background(std::function<void()> job) {
    worker_.submit([job = std::move(job)] { or_fail(job); });
  }

  volume::Volume& volume_;
  std::optional<uint64_t> pool_seed_;
  Index index_ = 0;
  std::array<StateEncoder, kStateParts> encoders_;
  std::optional<Sweep> sweep_;
  std::unique_ptr<ImageSet> images_;
  std::unique_ptr<ImageSet> finishing_;  // The last checkpoint's, whose repairs may still run.
  std::shared_ptr<volume::Draft> draft_;
  std::mutex draft_mutex_;  // During the cut, several threads attach.
  std::condition_variable draft_made_;
  Worker worker_;
};

Checkpoints* checkpoints = nullptr;

}  // namespace

void restore_checkpoint(volume::Volume& volume, const Path& state) {
  checkpoints = new Checkpoints(volume, state);
  if (take_over_after_switch(volume) || volume.attachments().empty()) return;
  const uint64_t room = vitals().restores_memory ? HostResources::measure().free_memory : 0;
  const std::jthread ahead(
      [&](const std::stop_token& stop) { volume.read_attachments_ahead(room, stop); });
  set_heap_sharers(std::ranges::count_if(volume.attachments(), is_layout));
  restore_state(volume);
  check_processor();
  const Aside aside;
  vitals().restores_memory ? restore_memory(volume, state) : restore_memory_for_kill(volume);
  for (const auto& [pid, process] : kernel.processes) tell_use_meter_of(*process);
}

void cut_checkpoint(Index index, Bytes note, bool rewrite_memory) {
  const Aside aside;
  checkpoints->cut(index, std::move(note), rewrite_memory);
}

void cut_files(Index index, Bytes note) {
  const Aside aside;
  checkpoints->cut_files(index, std::move(note));
}

void commit_checkpoint(const std::vector<Index>& keep, const std::vector<Index>& read,
                       const Bytes& image) {
  checkpoints->commit(keep, read, image);
}

void begin_sweep(uint64_t log_room) {
  checkpoints->begin_sweep(log_room);
}

void advance_sweep(uint64_t entry_bytes) {
  const Aside aside;
  checkpoints->advance_sweep(entry_bytes);
}

}  // namespace understudy::runtime
