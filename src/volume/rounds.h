// A far copy's *rounds*: checkpoints of a group's files that share one store. Each has a manifest
// of its own, and writing that commits it. The folder's own manifest is only where the next
// transfer starts from. Every call blocks.
#pragma once

#include <span>

#include "base/time.h"
#include "volume/manifest.h"

namespace understudy::volume {

struct Round {
  uint64_t number = 0;  // They count from 1.
  Duration time{};      // Since 1970. It has every write that was confirmed before then.
  GroupId group = 0;
  uint32_t place = 0;  // Among the folder's manifests.

  bool operator==(const Round&) const = default;
};

// Keeps the first round of each such period, for the last so many periods that have one. So a pause
// in the mirroring, or a clock that leaps, drops nothing.
struct Keeping {
  Duration period{};
  size_t count = 0;
};

// Those that no rule keeps. The latest always stays.
std::vector<Round> surplus_among(std::span<const Round> rounds, std::span<const Keeping> rules);

class Rounds {
 public:
  static constexpr uint32_t kMost = 256;

  // Warns of a manifest that is damaged, and goes on without its round.
  explicit Rounds(Folder folder);

  const std::vector<Round>& all() const { return rounds_; }  // The oldest first.
  // A folder whose checkpoint is that round. It must not be written.
  Folder view_of(const Round& round) const;
  Bitmap blocks_of(const Round& round) const;
  // Of all rounds: whoever writes to the folder must leave these alone.
  Bitmap blocks() const;

  // Of the folder's own checkpoint.
  const Round& add(Duration time, GroupId group);
  void drop(const Round& round);
  // Gives the disk back what dropped rounds and failed transfers took. No Sink may be open.
  void free_unused_blocks() const;

  // Makes the folder's own checkpoint one like that of create(), with that round's files and this
  // runtime program. It takes no longer for more files, and every round stays whole.
  void go_back_to(const Round& round, ByteView program, Index index, Bytes note);

 private:
  void find_at(uint32_t place);

  Folder folder_;
  std::vector<Round> rounds_;
};

}  // namespace understudy::volume
