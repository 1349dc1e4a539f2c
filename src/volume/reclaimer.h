// Gives the space of a block file's free blocks back to the file system, from the end of the file
// down, and keeps what the server's recent writing suggests that it will soon need again.
#pragma once

#include <array>

#include "volume/block_file.h"
#include "volume/space.h"

namespace understudy::volume {

class Reclaimer {
 public:
  // Does a few small steps. Call it about ten times a second, beside any other use of the store.
  // Returns whether it has work in sight.
  bool tick(BlockFile& file, Space& space);

 private:
  static constexpr size_t kTicksRemembered = 50;

  uint64_t spare_bytes(BlockFile& file);
  bool punch_free_runs(DiskFile& file, size_t& punches_left) const;

  std::array<uint64_t, kTicksRemembered> written_{};  // The file's count, at each recent tick.
  size_t ticks_ = 0;
  std::shared_ptr<const Space::Cut> cut_;
  uint64_t used_bytes_ = 0;
  int passes_left_ = 0;   // For this cut, with the one under way.
  uint32_t stretch_ = 0;  // The one below it is next. Zero: start from the end.
};

}  // namespace understudy::volume
