// Finds a far copy's damaged blocks, and mends them in place, for all the rounds that share them.
#include <algorithm>

#include "base/report.h"
#include "volume/far_copy.h"
#include "volume/mending.h"

namespace understudy::volume {

void FarCopy::restart_check() {
  latest_.rewind();
  earlier_.reset();
  findings_.checked_at = {};
  findings_.unchecked_below = 0;
}

void FarCopy::doubt_all() {
  restart_check();
  findings_.save(folder_);
}

bool FarCopy::is_check_due(Duration rest, Duration real_time) const {
  const Scrub::Position& position = latest_.position();
  return !rounds_.all().empty() &&
         (!findings_.is_checked() || findings_.unchecked_below > 0 || position.blocks_checked > 0 ||
          !position.last_pass || abs(real_time - *position.last_pass) >= rest);
}

bool FarCopy::check(uint64_t blocks, const Lender& lender, Duration real_time) {
  if (rounds_.all().empty()) return true;
  prepare();
  if (findings_.unchecked_below == 0) {
    const bool has_ended = advance(latest_, blocks, lender, real_time);
    latest_.save_position();
    if (!has_ended) return false;
    rounds_.look_again();
    findings_.unchecked_below = 1 + (rounds_.all().empty() ? 0 : rounds_.all().back().number);
    findings_.save(folder_);
  }
  try {
    return check_earlier(blocks, lender, real_time);
  } catch (const Damaged&) {
    rounds_.look_again();  // The next call passes over a round that still cannot be read.
    throw;
  }
}

// Each round leaves out what the next has, and the latest what the folder's own checkpoint has.
bool FarCopy::check_earlier(uint64_t& blocks, const Lender& lender, Duration real_time) {
  for (const std::vector<Round>& all = rounds_.all();;) {
    const auto later = std::ranges::lower_bound(all, findings_.unchecked_below, {}, &Round::number);
    if (later == all.begin()) break;
    if (blocks == 0) return false;
    if (const Round round = *std::prev(later); !earlier_ || round != earlier_round_) {
      Bitmap checked =
          later != all.end()
              ? rounds_.blocks_of(*later)
              : Bitmap(
                    load_used(folder_, require_manifest(folder_), kFiles).value_or(Bitmap::Runs()));
      earlier_.emplace(rounds_.view_of(round)).pass_over(std::move(checked));
      earlier_round_ = round;
    }
    if (!advance(*earlier_, blocks, lender, real_time)) return false;
    earlier_.reset();
    findings_.unchecked_below = earlier_round_.number;
    findings_.save(folder_);
  }
  findings_.unchecked_below = 0;
  findings_.checked_at = real_time;
  findings_.save(folder_);
  return true;
}

bool FarCopy::advance(Scrub& scrub, uint64_t& blocks, const Lender& lender, Duration real_time) {
  const uint64_t before = scrub.blocks_read();
  const bool has_ended = scrub.advance(blocks, real_time);
  blocks -= std::min(blocks, scrub.blocks_read() - before);
  if (const std::vector<Located> flaws = scrub.take_flaws(); !flaws.empty()) {
    findings_.note(flaws);
    findings_.save(folder_);
    mend(lender);
  }
  return has_ended;
}

void FarCopy::mend(const Lender& lender) {
  for (bool may_reach_more = true; may_reach_more && !findings_.damaged.empty();) {
    may_reach_more = false;
    std::vector<Folder> holders;
    for (const Round& round : rounds_.all()) holders.push_back(rounds_.view_of(round));
    if (has_manifest(folder_)) holders.push_back(folder_);
    std::ranges::reverse(holders);
    std::vector<Located> left = findings_.damaged;
    std::set<Address> still_damaged;
    bool has_seen_all = rounds_.are_all_known();
    for (const Folder& holder : holders) {
      try {
        if (!left.empty()) may_reach_more |= mend_in(holder, lender, left, still_damaged);
      } catch (const Damaged&) {
        has_seen_all = false;
      }
    }
    for (const Located& block : has_seen_all ? std::span<Located>() : left)
      still_damaged.insert(block.pointer.address);
    const auto is_over = [&](const Located& block) {
      return !still_damaged.contains(block.pointer.address);
    };
    std::erase_if(beyond_repair_,
                  [&](Address address) { return !still_damaged.contains(address); });
    if (std::erase_if(findings_.damaged, is_over) == 0) return;
    findings_.save(folder_);
  }
}

// A block is written only where a checkpoint's own index says that it belongs.
bool FarCopy::mend_in(const Folder& holder, const Lender& lender, std::vector<Located>& left,
                      std::set<Address>& still_damaged) {
  CheckpointReader reader(holder, Access::kReadDevice);
  const Bitmap used(load_maybe_used(holder, reader.manifest(), kFiles));
  std::vector<Located> bad;
  CheckpointReader::Trail trail;
  std::erase_if(left, [&](const Located& block) {
    const Address address = block.pointer.address;
    if (!used.test(address)) return false;
    if (is_sound(reader.read({&block, 1}), block.pointer, reader.seed())) {
      still_damaged.erase(address);
      return true;
    }
    const CheckpointReader::Finding found = reader.locate(reader.root(kFiles), block, trail);
    const bool is_here = found.holding == Holding::kSound && found.address == address;
    if (is_here || found.holding == Holding::kOutOfReach) still_damaged.insert(address);
    if (is_here) bad.push_back(block);
    return is_here;
  });
  // The next transfer then gets all that it led to, so that later rounds are whole.
  const auto have_it_fetched = [&](const Located& block) {
    if (block.place.height > 0 && holder->name() == folder_->name())
      mark_damage(folder_, describe_bad_block(folder_, kFiles, block.pointer.address));
  };
  std::erase_if(bad, [&](const Located& block) {
    if (!beyond_repair_.contains(block.pointer.address)) return false;
    have_it_fetched(block);
    return true;
  });
  const std::vector<Mending> outcomes = mend_in_place(holder, bad, {&lender, 1});
  bool has_mended_index = false;
  for (size_t i = 0; i < bad.size(); ++i) {
    if (outcomes[i] == Mending::kBeyondRepair) beyond_repair_.insert(bad[i].pointer.address);
    if (outcomes[i] == Mending::kDone) {
      still_damaged.erase(bad[i].pointer.address);
      has_mended_index |= bad[i].place.height > 0;
    } else if (outcomes[i] != Mending::kNowhere) {
      have_it_fetched(bad[i]);
    }
  }
  if (const size_t count = std::ranges::count(outcomes, Mending::kDone))
    report_warning("mended {} damaged blocks of {} from a replica", count, folder_->name());
  return has_mended_index;
}

}  // namespace understudy::volume
