#include "replica/server/probation.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Each end before these could be an ordinary crash, and must cost no time.
constexpr int32_t kSuspicious = 3;
// The ends that follow the waits of 2 and 4 s are not yet held against the server.
constexpr int32_t kMostByChance = 5;
constexpr Duration kFirstWait = 2s;
// The growth that is deadly may have come a few entries before the one in which it took effect.
constexpr Index kLeadUp = 8;
// Long enough for a turn, in which the replica deals with an entry or its outcome.
constexpr Duration kAtOnce = 50ms;
// The kernel enforces a limit at once, but a program that does so looks about once a second.
constexpr Duration kSlowestLimit = 2s;
// A request that only computes touches this little as well.
constexpr uint64_t kSlightGrowth = kMiB;
// The room that is left under a limit differs from run to run by these two together.
constexpr uint64_t kLimitVariesBy = 16 * kMiB;
constexpr uint64_t kLimitVariesByOneIn = 8;

}  // namespace

Probation::Probation(const UnexplainedEnds& before, Index log_end, Instant now)
    : before_(before), goal_(log_end) {
  if (is_strict()) waits_until_ = now + kFirstWait * (1 << std::min(before.count - kSuspicious, 2));
}

int Probation::deaths() const {
  return std::clamp(before_.count - kMostByChance, 0, 2);
}

bool Probation::is_strict() const {
  return before_.count >= kSuspicious;
}

bool Probation::runs_alone(Index entry) const {
  return is_strict() && entry + kLeadUp >= before_.last.at.entry;
}

// What the server took for requests that it has answered is not what ends the replica.
bool Probation::watches_afresh(Index entry, Index last_output) {
  if (!runs_alone(entry - 1)) return false;
  const bool is_first = !std::exchange(watches_, true);
  if (!is_first && entry > std::min(last_output + 1, before_.last.at.entry)) return false;
  peaks_ = {Peak{}};
  return true;
}

void Probation::watch(Index running, uint64_t growth, Instant now) {
  if (std::exchange(running_, running) != running) running_since_ = now;
  if (growth > peaks_.back().growth) peaks_.push_back({now, growth});
  while (peaks_.size() > 1 && now - peaks_[1].since > kSlowestLimit) peaks_.pop_front();
  const bool grows = peaks_.size() > 1 && growth >= kSlightGrowth;
  server_is_harmless_ = !grows && now - running_since_ > kAtOnce;
}

UnexplainedEnds Probation::with_one_more(Death death) const {
  if (!watches_) return {before_.count + 1, std::move(death)};
  const uint64_t deadly = std::min(before_.least_deadly, peaks_.back().growth);
  const uint64_t outlived = std::max(before_.most_outlived, peaks_.front().growth);
  if (outlived > deadly + deadly / kLimitVariesByOneIn + kLimitVariesBy) return {};
  return {before_.count + 1, std::move(death), deadly, outlived};
}

}  // namespace understudy::replica
