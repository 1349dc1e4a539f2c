// Records the sequence number of a log's newest segment, in a file beside the segments. Without
// that, a log that has lost the segment would look like a sound, shorter one.
//
// The record is written after the segment's first frame is durable, so it may be behind, and is
// never ahead. A release that knows nothing of it therefore does no harm by leaving it as it is.
#pragma once

#include <atomic>
#include <optional>

#include "base/files.h"
#include "base/worker.h"

namespace understudy::log {

// Zero if the log with that salt has no sound record. Nothing if the disk cannot read it.
std::optional<uint64_t> recorded_newest(const Path& folder, uint64_t salt);

// It writes on a thread of its own.
class NewestRecorder {
 public:
  NewestRecorder(Path folder, uint64_t salt) : folder_(std::move(folder)), salt_(salt) {}
  ~NewestRecorder();

  void record(uint64_t sequence);

 private:
  void write();

  const Path folder_;
  const uint64_t salt_;
  std::atomic<uint64_t> wanted_ = 0;
  uint64_t written_ = 0;
  std::optional<Worker> worker_{std::in_place};
};

}  // namespace understudy::log
