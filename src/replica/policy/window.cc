#include "replica/policy/window.h"

#include <algorithm>

#include "replica/policy/pacer.h"

namespace understudy::replica {
namespace {

// What a full window adds to a small request's commit. Less would let a disk idle at each hiccup.
constexpr Duration kQueue = 25ms;
// A log that commits less may only have been given little, or its link may be gathering speed.
constexpr uint64_t kLeastSize = 1 * kMiB;
constexpr Duration kDistancePerByte = 15ns;
// The backups can commit without the primary's disk. At 96 MiB the log takes no entry at all.
constexpr uint64_t kMostUnstored = 64 * kMiB;

}  // namespace

void Window::look(const Reading& reading, Instant now) {
  last_ = reading;
  measure_commits(reading, now);
  rest_ = 0;
  tightest_.reset();
  Duration least_lag = Duration::max();
  for (const auto& backup : reading.backups) {
    if (backup) least_lag = std::min(least_lag, backup->lag);
  }
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const std::optional<Chase::Copy>& backup = reading.backups.at(slot);
    Chase& chase = chases_.at(slot);
    chase.look(reading.own, backup, now);
    const double rest = chase.rest(backup && backup->lag == least_lag);
    if (rest <= rest_) continue;
    rest_ = rest;
    tightest_ = {chase.state() == Chase::State::kInStep ? Backlog::kBackup : Backlog::kJoiner,
                 slot};
  }
  if (spacing(true) > 0ns) {
    tightest_ = {Backlog::kServer};
  } else if (reading.clients_are_held) {
    tightest_ = {end_for_disk() < end_for_commits() ? Backlog::kDisk : Backlog::kCommits};
  }
}

// The size is what the log has lately committed in the time that a commit may take. If commits are
// quicker than that, it carries more in the next period, so the size grows until they are not.
void Window::measure_commits(const Reading& reading, Instant now) {
  if (!period_began_) period_began_ = {now, reading.committed};
  const std::chrono::duration<double> period = kQueue + reading.latency * 3 / 2;
  const auto [began, before] = *period_began_;
  if (now - began >= period) {
    const double carried = static_cast<double>(reading.committed - before) * period / (now - began);
    size_ = std::max(static_cast<uint64_t>(carried), size_ - size_ / 4);
    period_began_ = {now, reading.committed};
  }
  size_ = std::max<uint64_t>(size_, kLeastSize + reading.distance / kDistancePerByte);
}

uint64_t Window::end_for_disk() const {
  return last_.stored + kMostUnstored;
}

uint64_t Window::room(uint64_t logged) const {
  const uint64_t end = std::min(end_for_commits(), end_for_disk());
  return end - std::min(end, logged);
}

// Rounds cannot bound a long computation, or a stall. Entries then grow larger and rarer.
// But input that is held back goes unacknowledged, which costs TCP many round trips, so a full
// entry waits only as a last resort.
Duration Window::spacing(bool full) const {
  const Duration lag = last_.own.lag;
  return std::clamp<Duration>(full ? (lag - kLongestLag) / 2 : lag - kInStep, 0ns,
                              Pacer::kLongestWait);
}

}  // namespace understudy::replica
