#include "volume/far_copy.h"

#include <algorithm>

#include "volume/store.h"

namespace understudy::volume {
namespace {

bool has_usable_manifest(const Folder& folder) try {
  return load_used(folder, require_manifest(folder), kFiles).has_value();
} catch (const Damaged&) {
  return false;
}

bool has_sound_root(const Folder& folder) try {
  CheckpointReader reader(folder, Access::kReadDevice);
  return reader.find(reader.root(kFiles)).holding == Holding::kSound;
} catch (const Damaged&) {
  return false;
}

// The next transfer then reads all that the folder's own checkpoint has, and fetches what is bad.
void have_it_read(const Folder& folder) {
  mark_damage(folder, "the far copy has blocks that have not been checked");
  if (!known_damage(folder)) throw SystemError(EIO, "cannot write to " + folder->name());
}

}  // namespace

FarCopy::FarCopy(const Folder& folder)
    : folder_(folder), rounds_(folder), findings_(Findings::of(folder)), latest_(folder) {
  if (!findings_.is_checked()) restart_check();
}

std::optional<Round> FarCopy::newest() const {
  if (rounds_.is_empty()) return std::nullopt;
  const Round readable = rounds_.all().empty() ? Round() : rounds_.all().back();
  if (rounds_.are_all_known()) return readable;
  if (findings_.newest.number > 0)
    return std::ranges::max(readable, findings_.newest, {}, &Round::number);
  throw Error("{}, and may be the latest. If that lasts, delete that file",
              rounds_.unreadable().front());
}

std::vector<Round> FarCopy::surplus(std::span<const Keeping> rules) {
  rounds_.look_again();
  std::vector<Round> surplus = surplus_among(rounds_.all(), rules);
  const std::vector<Round>& all = rounds_.all();
  const auto whole = std::find_if(all.rbegin(), all.rend(), [this](const Round& round) {
    return findings_.damage_in(rounds_, round).empty();
  });
  if (whole != all.rend()) std::erase(surplus, *whole);
  return surplus;
}

// The folder's own manifest is only where a transfer starts from, so any round's will do for it.
void FarCopy::prepare() {
  if (sink_ && !sink_->can_go_on()) {
    sink_.reset();
    may_have_unused_blocks_ = true;
  }
  if (sink_) return;
  if (!rounds_.all().empty() && !has_usable_manifest(folder_))
    rounds_.start_from(rounds_.all().back());
  if (!may_have_unused_blocks_) return;
  rounds_.free_unused_blocks();
  const Stores creates_what_is_missing(folder_, Access::kWrite);
  may_have_unused_blocks_ = false;
}

Sink& FarCopy::begin_transfer(const Lender& lender, OnDamage on_loss, Duration real_time) {
  // What one has skipped and not recorded must be found by a check.
  if (skips_ || (sink_ && sink_->done())) sink_.reset();
  prepare();
  mend(lender);
  if (!sink_) {
    Bitmap kept = rounds_.blocks();
    if (rounds_.is_empty() && !findings_.is_checked()) {
      if (has_manifest(folder_) || count_used(load_unfinished(folder_), kFiles) > 0)
        have_it_read(folder_);
      Findings first{.checked_at = real_time};
      first.save(folder_);
      findings_ = std::move(first);
    } else if (has_manifest(folder_) && !has_sound_root(folder_)) {
      have_it_read(folder_);
      doubt_all();
    }
    sink_.emplace(folder_, std::move(kept));
  }
  if ((skips_ = on_loss == OnDamage::kSkip)) doubt_all();
  sink_->restart();
  sink_->get_past_damage({lender}, on_loss);
  return *sink_;
}

std::vector<Located> FarCopy::end_transfer() {
  INVARIANT(sink_->done());
  std::vector<Located> lost = sink_->lost();
  sink_.reset();
  if (skips_) restart_check();  // It may have passed their places since the transfer began.
  findings_.note(lost);
  return lost;
}

Round FarCopy::add_round(Duration time, GroupId group) {
  end_transfer();
  findings_.newest = {newest().value_or(Round()).number + 1, time, group};
  findings_.save(folder_);
  return rounds_.add(findings_.newest);
}

}  // namespace understudy::volume
