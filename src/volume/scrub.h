// Reads a folder's committed checkpoint from the device, a little at a time, and mends bad blocks
// from peers before anything needs them. It runs beside the runtime, follows its commits, and
// remembers its place across restarts. Every call blocks.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "volume/lending.h"

namespace understudy::volume {

class Scrub {
 public:
  // Stored in the folder.
  struct Position {
    Part part = kFiles;
    Place place;
    uint64_t blocks_checked = 0;        // In this pass.
    std::optional<Duration> last_pass;  // The real time at which one last ended.
  };

  struct Mending {
    uint64_t mended = 0;
    // A bad block that cannot be mended in place, but that copying a peer's checkpoint would cure.
    std::optional<std::string> needs_rebuild;
  };

  explicit Scrub(const Folder& folder);

  // Checks at least one block and about `blocks`, and returns whether that ended a pass. Throws
  // Damaged if the manifest or a whole file is lost.
  bool advance(size_t blocks, Duration real_time);
  // Leaves out those blocks of the files' store, and all that they lead to.
  void pass_over(Bitmap blocks) { passed_over_ = std::move(blocks); }
  // Starts the pass again.
  void rewind();
  void save_position() const;

  // Acts on the bad blocks found so far. Those that remain are tried again by the next call,
  // also after a restart.
  Mending mend(std::span<const Lender> lenders);

  const Position& position() const { return position_; }
  uint64_t blocks_stored() const { return blocks_stored_; }
  uint64_t blocks_read() const { return blocks_read_; }
  size_t flaws() const { return flaws_.size(); }
  std::vector<Located> take_flaws() { return std::exchange(flaws_, {}); }
  const std::vector<Located>& bad_blocks() const { return flaws_; }
  bool has_flaw_in(Part part) const { return std::ranges::count(flaws_, part, &Located::part) > 0; }

 private:
  void follow_manifest();
  bool check_next();
  void note_flaw(const Located& flaw);
  void end_pass(Duration real_time);
  void forget_vanished_flaws();
  void save_flaws();
  void mend_batch(std::span<const Located> flaws, std::span<const Lender> lenders, uint64_t seed,
                  Mending& mending);

  Folder folder_;
  Position position_;
  std::optional<CheckpointReader> reader_;  // While a pass is under way.
  std::vector<Located> unchecked_;          // The next is last.
  std::vector<Located> flaws_;
  Bytes stored_flaws_;
  Bitmap passed_over_;
  uint64_t blocks_stored_ = 0;
  uint64_t blocks_read_ = 0;
};

}  // namespace understudy::volume
