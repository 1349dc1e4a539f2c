// What a replica that is behind should load, once it has found that it lacks what the group takes
// to be warm. A replay shares the disk with the log that it reads, so each needless block delays
// it. journal/power-loss.md has the figures.
#pragma once

#include <optional>

#include "runtime/fs/warm_set.h"

namespace understudy::runtime::fs {

// Metadata, and content that was loaded, are warm because the server needed them. Content that it
// wrote may never be read. So that is loaded around each miss, until the misses have cost as much
// as loading all of it would.
class WarmUp {
 public:
  explicit WarmUp(const WarmSet& warm) : warm_(warm) {}

  void begin();
  void stop();
  bool is_due() const { return left_ > 0; }
  // Looks at one more place. The portion may be empty.
  Portion next();
  // The server has had to wait for this. Returns what to load with it.
  std::optional<Portion> missed(const Portion& portion);

 private:
  // A disk gives about so much in the time that it takes to answer at all.
  static constexpr uint64_t kUnitsOfAMiss = 256 * kKiB / volume::kBlockSize;

  enum class Stage : uint8_t { kIdle, kNeeded, kWritten };

  void go_on_if_it_pays();

  const WarmSet& warm_;
  Stage stage_ = Stage::kIdle;
  size_t place_ = 0;
  size_t left_ = 0;  // Places, in this stage.
  uint64_t units_left_out_ = 0;
  uint64_t misses_ = 0;
};

}  // namespace understudy::runtime::fs
