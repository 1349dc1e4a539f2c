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

  explicit Rounds(Folder folder);
  // Reads every manifest again. A read that has failed may work now, and the other way round.
  void look_again() { blocks(); }

  const std::vector<Round>& all() const { return rounds_; }  // The oldest first.
  // A sentence for each manifest that could not be read. Its round may come back, so it keeps its
  // place, and any block may be its own.
  std::vector<std::string> unreadable() const;
  bool are_all_known() const { return unreadable_.empty(); }
  bool is_empty() const { return rounds_.empty() && unreadable_.empty(); }

  // A folder whose checkpoint is that round. It must not be written.
  Folder view_of(const Round& round) const;
  Bitmap blocks_of(const Round& round) const;
  // Whoever writes to the folder must leave these alone. It looks again.
  Bitmap blocks();

  // Of the folder's own checkpoint. Its number must be the highest.
  const Round& add(Round round);
  void drop(const Round& round);
  void drop_all();
  // Gives the disk back what dropped rounds and failed transfers took. No Sink may be open.
  void free_unused_blocks();

  // Makes that round the folder's own checkpoint.
  void start_from(const Round& round);
  // Makes the folder's own checkpoint one like that of create(), with the same files, new
  // file handles and this runtime program. It takes no longer for more files, and every round stays
  // whole.
  void found(ByteView program, Index index, Bytes note);

 private:
  Folder folder_;
  std::vector<Round> rounds_;
  std::vector<uint32_t> unreadable_;  // Places.
};

}  // namespace understudy::volume
