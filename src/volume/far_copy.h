// Writes a far copy: it adds rounds, checks their blocks, and mends them. Every call blocks.
//
// A block is reused only if every round has been read, and none has it. Damage is stored once it is
// known, and until it is mended or its rounds are gone.
#pragma once

#include "volume/findings.h"
#include "volume/scrub.h"
#include "volume/transfer.h"

namespace understudy::volume {

class FarCopy {
 public:
  explicit FarCopy(const Folder& folder);

  Rounds& rounds() { return rounds_; }
  const Findings& findings() const { return findings_; }
  // Nothing before the first round. Throws if that round cannot be read, and is not on record.
  std::optional<Round> newest() const;
  // Those that no rule keeps. The latest whole one stays too.
  std::vector<Round> surplus(std::span<const Keeping> rules);

  // To be run to its end, before add_round(). After a failure, the next goes on from there.
  Sink& begin_transfer(const Lender& lender, OnDamage on_loss, Duration real_time);
  Round add_round(Duration time, GroupId group);
  // For the folder's own checkpoint, if that is to be promoted with no round.
  std::vector<Located> end_transfer();

  // Reads about so many blocks: those of the latest round, and then what only each earlier one has.
  // Returns whether that ended a pass.
  bool check(uint64_t blocks, const Lender& lender, Duration real_time);
  bool is_check_due(Duration rest, Duration real_time) const;
  // Until a new pass has ended, the folder counts as never checked.
  void doubt_all();
  // Tries each damaged block again, and forgets those that no round has.
  void mend(const Lender& lender);

 private:
  void prepare();
  void restart_check();
  bool advance(Scrub& scrub, uint64_t& blocks, const Lender& lender, Duration real_time);
  bool check_earlier(uint64_t& blocks, const Lender& lender, Duration real_time);
  // Takes those that it has out of `left`. Returns whether more may have come within reach.
  bool mend_in(const Folder& holder, const Lender& lender, std::vector<Located>& left,
               std::set<Address>& still_damaged);

  Folder folder_;
  Rounds rounds_;
  Findings findings_;
  std::optional<Sink> sink_;
  bool skips_ = false;
  bool may_have_unused_blocks_ = true;  // Which a full disk would need back.
  Scrub latest_;
  std::optional<Scrub> earlier_;
  Round earlier_round_;
  std::set<Address> beyond_repair_;  // Each further try would read all of the index.
};

}  // namespace understudy::volume
