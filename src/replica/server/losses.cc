#include "replica/server/losses.h"

#include <set>

namespace understudy::replica {
namespace {

using Finder = runtime::Unsound::Finder;

constexpr Duration kTimeBetweenTries = 500ms;
// A disk may only have been away.
constexpr Duration kTimeBetweenLooks = 2s;

}  // namespace

void Losses::runtime_said(const runtime::Unsound& unsound, Loads& loads) {
  if (unsound.finder == Finder::kLog) {
    logged_ = unsound.blocks;
    return;
  }
  loads.excuse(unsound.portions);
  unsettled_.push_back(unsound);
  next_try_ = {};
}

void Losses::runtime_stopped() {
  unsettled_.clear();
  logged_.clear();
  obstacle_.reset();
}

void Losses::turn(Loads& loads, Instant now) {
  if (const auto findings = std::exchange(findings_, std::nullopt)) {
    is_examining_ = false;
    Fates fates;
    for (const BlockFinding& finding : *findings) fates[finding.block] = fate_of(finding);
    conclude(std::move(fates), loads, now);
  }
  const bool tries = !unsettled_.empty() && now >= next_try_;
  const bool looks =
      !logged_.empty() && now >= next_look_ && group_.node.role() == log::Role::kLeader;
  if (is_examining_ && next_try_ == Instant{} && now >= began_ + kTimeBetweenTries) {
    storage_.stop_examining();  // A peer that is stuck must not hold up the newer report.
  }
  if (is_examining_ || (!tries && !looks)) return;
  std::set<volume::BlockName> blocks;
  for (const runtime::Unsound& report : unsettled_)
    blocks.insert(report.blocks.begin(), report.blocks.end());
  if (looks) {
    blocks.insert(logged_.begin(), logged_.end());
    next_look_ = now + kTimeBetweenLooks;
  }
  next_try_ = now + kTimeBetweenTries;
  is_examining_ = true;
  began_ = now;
  // The loader also doubts blocks that have only been freed.
  const bool server_waits =
      std::ranges::count(unsettled_, Finder::kServer, &runtime::Unsound::finder) != 0;
  storage_.examine_blocks({blocks.begin(), blocks.end()}, server_waits || !logged_.empty());
}

Losses::Fate Losses::fate_of(const BlockFinding& finding) {
  if (finding.is_curable) return Fate::kCurable;
  return std::ranges::count(finding.is_damaged_at, true) == kReplicas ? Fate::kLost
                                                                      : Fate::kUnknown;
}

void Losses::conclude(Fates fates, Loads& loads, Instant now) {
  runtime::Loaded news;
  for (const volume::BlockName& block : logged_) {
    if (fates[block] == Fate::kCurable) {
      news.found.push_back(block);
    } else {
      fates[block] = Fate::kLost;
    }
  }
  loads.loaded(news, now);
  // Nothing waits for what the scrub has found, and it will tell of that again.
  std::erase_if(unsettled_, [&](const runtime::Unsound& report) {
    const auto is_examined = [&](const volume::BlockName& block) { return fates.contains(block); };
    if (report.finder != Finder::kLoader || !report.portions.empty() ||
        !std::ranges::all_of(report.blocks, is_examined)) {
      return false;
    }
    for (const volume::BlockName& block : report.blocks) {
      if (fates[block] == Fate::kLost) loads.loaded({.lost = {block}}, now);
    }
    return true;
  });
  const bool waits = std::ranges::any_of(unsettled_, [&](const runtime::Unsound& report) {
    return std::ranges::any_of(report.blocks, [&](const volume::BlockName& block) {
      const auto known = fates.find(block);
      return known != fates.end() && known->second == Fate::kUnknown;
    });
  });
  if (!std::exchange(has_warned_, waits) && waits) {
    host_.report(
        Severity::kError,
        "the server waits for a block that is damaged on every replica in reach; bring the "
        "missing replica back, or replace it");
  }
  std::erase_if(unsettled_,
                [&](const runtime::Unsound& report) { return settle(report, fates, loads, now); });
}

bool Losses::settle(const runtime::Unsound& report, Fates& fates, Loads& loads, Instant now) {
  runtime::Loaded news{report.portions};
  for (const volume::BlockName& block : report.blocks) {
    if (fates[block] == Fate::kUnknown) return false;
    if (fates[block] == Fate::kLost) news.lost.push_back(block);
  }
  if (report.finder == Finder::kLoader) {
    loads.loaded(news, now);
  } else if (news.lost.empty()) {
    obstacle_.reset();
    runtime_.command(runtime::GiveUp{});
  } else {
    // It may yet turn up, as when the primary has it in memory and so logs no loss.
    obstacle_ = {news.lost.front(), obstacle_ ? obstacle_->since : now};
    return false;
  }
  return true;
}

}  // namespace understudy::replica
