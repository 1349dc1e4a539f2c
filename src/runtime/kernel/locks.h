// The advisory locks on one file: flock(2)'s, and the byte ranges of fcntl(2).
#pragma once

#include <set>
#include <vector>

#include "runtime/kernel/wait_queue.h"

namespace understudy::runtime {

enum class LockType : uint8_t { kNone, kShared, kExclusive };

// A process for POSIX locks, or an open file for OFD locks. The other member is zero.
struct LockOwner {
  Pid process = 0;
  uint64_t file = 0;

  auto operator<=>(const LockOwner&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct RangeLock {
  static constexpr uint64_t kEndOfFile = uint64_t{1} << 63;

  LockOwner owner;
  LockType type = LockType::kNone;
  uint64_t start = 0;
  uint64_t end = kEndOfFile;  // Exclusive.
};

class Locks {
 public:
  // As on Linux, a failed conversion gives up the old lock.
  bool try_whole(uint64_t file, LockType type);
  WaitQueue& whole_waiters() { return whole_waiters_; }

  // Null if nothing stands in the way.
  const RangeLock* conflict_with(const RangeLock& wanted);
  // Replaces whatever the owner holds in the range, which must be free of conflict.
  void set_range(const RangeLock& wanted);
  WaitQueue& range_waiters() { return range_waiters_; }
  size_t range_count() { return held_ranges().size(); }

  void file_closed(uint64_t file);
  void descriptor_closed(Pid process) { release_ranges({.process = process}); }

  void fields(auto& archive) {
    archive(whole_type_, whole_holders_, whole_waiters_, ranges_, owners_, released_,
            range_waiters_);
  }

 private:
  void release_ranges(LockOwner owner);
  std::vector<RangeLock>& held_ranges();

  LockType whole_type_ = LockType::kNone;
  std::set<uint64_t> whole_holders_;
  WaitQueue whole_waiters_;
  std::vector<RangeLock> ranges_;  // One owner's never overlap.
  // Those that may have some. Otherwise an exit would search all ranges for each descriptor.
  std::set<LockOwner> owners_;
  std::set<LockOwner>
      released_;  // Their ranges are void, and go in one pass when any is next needed.
  WaitQueue range_waiters_;
};

}  // namespace understudy::runtime
