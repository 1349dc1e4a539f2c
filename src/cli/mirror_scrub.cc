#include "cli/mirror_scrub.h"

#include "base/report.h"

namespace understudy::cli {
namespace {

// Bytes a second, as on a replica.
constexpr double kSlowest = 4 * kMiB;

Duration real_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

struct Step {
  uint64_t left = 0;  // Not zero only if the pass has ended.
  std::optional<std::string> needs_rebuild;
};

Step advance(volume::Scrub& scrub, uint64_t blocks, const volume::Lender& lender) {
  const uint64_t before = scrub.blocks_read();
  const bool ended = scrub.advance(blocks, real_time());
  const uint64_t read = scrub.blocks_read() - before;
  const volume::Scrub::Mending mending = scrub.mend({&lender, 1});
  if (mending.mended > 0)
    report_warning("mended {} damaged blocks from a replica; check this disk", mending.mended);
  return {ended ? blocks - std::min(blocks - 1, read) : 0, mending.needs_rebuild};
}

}  // namespace

// A pass takes at most half of the interval, and the next starts half an interval after its end.
void MirrorScrub::work(Duration interval, const volume::Lender& lender) {
  const double seconds = (Clock::now() - std::exchange(worked_at_, Clock::now())) / 1.0s;
  if (folder_.rounds().all().empty()) return;
  const Duration half = interval / 2;
  const double stored = file_size(folder_.volume() / "files");
  uint64_t blocks =
      1 + seconds * std::max<double>(kSlowest, stored / (half / 1.0s)) / volume::kBlockSize;
  const volume::Scrub::Position& position = latest_.position();
  const bool is_due = position.blocks_checked > 0 || !position.last_pass ||
                      abs(real_time() - *position.last_pass) >= half;
  if (!earlier_ && is_due) blocks = check_latest(blocks, lender);
  while (earlier_ && blocks > 0) blocks = check_earlier(blocks, lender);
}

uint64_t MirrorScrub::check_latest(uint64_t blocks, const volume::Lender& lender) {
  const Step step = advance(latest_, blocks, lender);
  latest_.save_position();
  // The next round then fetches whatever is unsound.
  if (step.needs_rebuild) volume::mark_damage(folder_.volume(), *step.needs_rebuild);
  if (step.left > 0) turn_to_round_before(folder_.rounds().all().back().number);
  return step.left;
}

uint64_t MirrorScrub::check_earlier(uint64_t blocks, const volume::Lender& lender) {
  if (is_kept(earlier_round_)) {
    blocks = advance(*earlier_, blocks, lender).left;
    if (blocks == 0) return 0;
    const uint64_t flaws = earlier_->flaws();
    if (std::exchange(damage_by_round_[earlier_round_], flaws) < flaws)
      report_error("round {} has {} damaged blocks, which no replica has", earlier_round_, flaws);
  }
  turn_to_round_before(earlier_round_);
  return blocks;
}

bool MirrorScrub::is_kept(uint64_t round) const {
  return std::ranges::count(folder_.rounds().all(), round, &volume::Round::number) != 0;
}

void MirrorScrub::turn_to_round_before(uint64_t round) {
  const volume::Rounds& rounds = folder_.rounds();
  const auto later = std::ranges::lower_bound(rounds.all(), round, {}, &volume::Round::number);
  earlier_.reset();
  std::erase_if(damage_by_round_, [&](const auto& each) { return !is_kept(each.first); });
  if (later == rounds.all().begin()) return;
  earlier_round_ = std::prev(later)->number;
  earlier_.emplace(rounds.view_of(*std::prev(later))).pass_over(rounds.blocks_of(*later));
}

uint64_t MirrorScrub::damaged_blocks() const {
  uint64_t count = latest_.flaws();
  for (const auto& [round, blocks] : damage_by_round_) count += is_kept(round) ? blocks : 0;
  return count;
}

}  // namespace understudy::cli
