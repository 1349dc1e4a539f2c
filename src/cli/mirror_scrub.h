// Checks a far copy's blocks between its rounds: the latest round, and then what only each earlier
// one has. It mends those that a replica still has.
#pragma once

#include "cli/mirror_folder.h"
#include "volume/scrub.h"

namespace understudy::cli {

class MirrorScrub {
 public:
  explicit MirrorScrub(MirrorFolder& folder) : folder_(folder), latest_(folder.volume()) {}

  // Checks as much as has come due since the last call.
  void work(Duration interval, const volume::Lender& lender);
  // Those of rounds that are still kept, which could not be mended.
  uint64_t damaged_blocks() const;

 private:
  // Both return what is left of `blocks`.
  uint64_t check_latest(uint64_t blocks, const volume::Lender& lender);
  uint64_t check_earlier(uint64_t blocks, const volume::Lender& lender);
  bool is_kept(uint64_t round) const;
  void turn_to_round_before(uint64_t round);

  MirrorFolder& folder_;
  volume::Scrub latest_;
  std::optional<volume::Scrub> earlier_;
  uint64_t earlier_round_ = 0;
  std::map<uint64_t, uint64_t> damage_by_round_;
  Instant worked_at_ = Clock::now();
};

}  // namespace understudy::cli
