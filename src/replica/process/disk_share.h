// How much of its disk a replica may count on, as other replicas and programs fill or free it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/files.h"
#include "base/time.h"
#include "replica/process/lookout.h"

namespace understudy::replica {

// A log that finds the disk full takes the replica out of its group.
inline constexpr uint64_t kLeftForTheLog = 64 * kMiB;

struct DiskShare {
  // Marks a state folder. While the result is open, every replica of this machine that uses the
  // same file system counts it, wherever it is, and learns how many bytes its `files` take.
  static Fd announce(const Path& state, std::optional<uint64_t> files = {});
  static DiskShare measure(const Path& state);
  static uint64_t bytes_in(const Path& folder);
  static uint64_t device_of(const Path& state);
  static uint64_t reserved_for_log(uint64_t log_size) { return log_size * 3 / 2; }

  uint64_t bytes() const { return taken + part_of_free(); }
  // An equal part, or more of what the others have no need for as its own files grow.
  uint64_t part_of_free() const;
  // The default size of the log, or less if that would crowd the files out.
  uint64_t fit_log(uint64_t log_size) const;
  // How many bytes of files fit, beside the log and the server's memory.
  uint64_t volume_room(uint64_t log_size, uint64_t memory_limit) const;
  // How much of the free space the log may borrow.
  uint64_t spare_log_room() const;
  // Whether the disk could bear a replaced checkpoint's blocks for a while longer.
  bool has_slack() const { return part_of_free() > taken / 4; }

  uint64_t taken = 0;  // By this state folder.
  uint64_t free = 0;
  uint64_t sharers = 1;  // State folders on its file system that are in use, or beside it.
  uint64_t files = 0;    // Of `taken`.
  std::vector<uint64_t> others_files;  // Of those sharers whose figure is known, least first.
};

// Measures the share again, on a thread of its own, whenever the free space has moved.
class DiskWatcher {
 public:
  DiskWatcher(Path state, std::function<void(DiskShare)> measured);

  void set_resting(bool rests) { lookout_.set_resting(rests); }

 private:
  void look();

  const Path state_;
  const std::function<void(DiskShare)> measured_;
  uint64_t last_free_ = 0;
  Instant measured_at_;
  Fd announcement_;
  Lookout lookout_{[this] { look(); }};
};

}  // namespace understudy::replica
