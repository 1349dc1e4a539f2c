// Which blocks of a file are taken. A block is free once neither the live tree, nor the checkpoint
// being written, nor the committed one, nor one that is kept for a reader uses it; so no write can
// ever harm a checkpoint.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "volume/bitmap.h"

namespace understudy::volume {

// The blocks of the replaced checkpoints that a commit leaves readable.
using Kept = std::vector<std::shared_ptr<const Bitmap>>;

class Space {
 public:
  static constexpr uint64_t kStretchBlocks = Bitmap::kStretchBlocks;

  class Cut {
   public:
    explicit Cut(Bitmap blocks)
        : used(std::move(blocks)), touched_(used.words() * Bitmap::kWordBlocks / kStretchBlocks) {}

    // Once it is committed: its own blocks, and those that are kept beside it.
    const Bitmap& reserved() const { return with_kept ? *with_kept : used; }

    // Whether a block of that stretch may have been taken since the cut.
    bool is_touched(uint32_t stretch) const;
    void touch(uint32_t stretch);
    void touch_all() { is_abandoned_ = true; }

    const Bitmap used;
    std::optional<Bitmap> with_kept;

   private:
    std::vector<std::atomic<bool>> touched_;
    std::atomic<uint32_t> untouched_from_ = 0;  // For the stretches beyond those.
    std::atomic<bool> is_abandoned_ = false;
  };

  explicit Space(Bitmap committed, uint64_t blanks = 0);

  // Consecutive calls give consecutive blocks where they can. Each checkpoint sends the search back
  // to the start, so that the end of the file falls out of use when there is room to spare.
  // Fresh blocks that were freed go first, so that what they held need never reach the disk.
  Address allocate();
  void occupy(Address address);
  void release(Address address);
  void release_all();

  uint64_t live_blocks() const { return live_blocks_ + blanks(); }
  uint64_t blanks() const { return blanks_.load(std::memory_order_relaxed); }  // For any thread.
  bool is_live(Address address) const { return live_.test(address); }
  // No checkpoint uses it, so it may be overwritten in place.
  bool is_fresh(Address address) const {
    return !is_stored_nowhere(address) && !cut_->used.test(address) &&
           !committed_->used.test(address);
  }
  // Blocks that only the committed checkpoint uses.
  std::vector<Address> retired() const;

  // Those are not given out before the next commit. No other thread may be using this.
  void leave_alone(const Bitmap& blocks);

  std::shared_ptr<const Bitmap> cut();
  // The last cut replaces the committed checkpoint. Any thread may call it, but not beside cut().
  void commit_cut(const Kept& kept);

  // One other thread may borrow free blocks, to give their space back to the file system.
  std::shared_ptr<const Cut> last_committed() const {
    const std::lock_guard lock(last_committed_mutex_);
    return last_committed_;
  }
  // Calls `work`, unless a block of that stretch may have been taken since the cut. None is taken
  // meanwhile, and the allocator does not wait.
  bool with_stretch(const Cut& cut, uint32_t stretch, const std::function<void()>& work);

 private:
  static constexpr uint32_t kNoStretch = UINT32_MAX;

  struct Run {
    Address first = 0;
    Address end = 0;
  };

  void remember_freed(Address address);
  std::optional<Address> take_freed();
  uint64_t past_crowds(uint64_t start) const;
  bool enter_stretch();
  uint64_t free_in(size_t word) const;
  void notice_commit();
  void wrap_or_grow();

  Bitmap live_;
  std::shared_ptr<Cut> cut_;
  std::shared_ptr<Cut> committed_;
  mutable std::mutex last_committed_mutex_;  // GCC 12's atomic shared_ptr has a race of its own.
  std::shared_ptr<const Cut> last_committed_;
  std::atomic<uint32_t> borrowed_stretch_ = kNoStretch;
  uint32_t entered_stretch_ = kNoStretch;
  std::atomic<bool> cut_is_committed_ = false;
  uint64_t live_blocks_;
  std::atomic<uint64_t> blanks_;
  uint64_t end_;  // Of the blocks in play: a multiple of 64.
  uint64_t cursor_ = 0;
  std::vector<Run> freed_;  // Taken and freed since the last cut.
};

}  // namespace understudy::volume
