#include "replica/policy/window.h"

#include <algorithm>
#include <utility>

#include "replica/policy/pacer.h"

namespace understudy::replica {
namespace {

// What a full window adds to a small request's commit. Less would let a disk idle at each hiccup.
constexpr Duration kQueue = 35ms;
// A commit may be late for reasons that no window cures, such as a crowded network. A small window
// would then cost uploads seconds, so it always holds one full write of the log.
constexpr uint64_t kLeastSize = 2 * kMiB;
// While no commit is late, a burst may also travel at 100 MB/s.
constexpr Duration kTimePerByte = 10ns;
// The backups can commit without the primary's disk. At 96 MiB the log takes no entry at all.
constexpr uint64_t kMostUnstored = 64 * kMiB;
// The log's room is given out as if it had to last so long. So input slows down as the room runs
// out, where it would otherwise stop until the next checkpoint.
constexpr std::chrono::duration<double> kRoomLasts = 4s;
// Late commits slow uploaders' own TCP, often before any input has to wait. A hiccup is shorter.
constexpr Duration kLateForLong = 250ms;
// What was not taken in this time is not saved up.
constexpr Duration kLongestBurst = 500ms;

}  // namespace

void Window::look(const Reading& reading, Instant now) {
  last_ = reading;
  measure_commits(reading, now);
  spread_log_room(now);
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
  const bool log_is_tightest = end_for_log() < std::min(end_for_disk(), end_for_commits());
  if (is_shut() || (reading.clients_are_held && log_is_tightest)) {
    tightest_ = {Backlog::kLog};
  } else if (spacing(true) > 0ns) {
    tightest_ = {Backlog::kServer};
  } else if (reading.clients_are_held || late_since_ < now - kLateForLong) {
    tightest_ = {end_for_disk() < end_for_commits() ? Backlog::kDisk : Backlog::kCommits};
  }
}

// The size is at least what the log has just committed in the time that a commit may take. If
// commits are quicker than that, it carries more in the next period, so the size grows until they
// are not. Only a late commit shrinks it, since a log may commit little for want of input.
void Window::measure_commits(const Reading& reading, Instant now) {
  const std::chrono::duration<double> length = kQueue + reading.latency * 3 / 2;
  if (period_ && now - period_->began < length) return;
  const Period next{now, reading.logged, reading.committed};
  const Period ended = std::exchange(period_, next).value_or(next);
  if (ended.began == now) return;
  const auto carried = static_cast<uint64_t>(
      static_cast<double>(reading.committed - ended.committed) * length / (now - ended.began));
  const bool is_late = reading.committed < ended.logged;
  late_since_ = is_late ? std::min(late_since_, now) : kNever;
  const uint64_t usual = kLeastSize + reading.latency / kTimePerByte;
  const uint64_t kept = std::clamp(is_late ? 0 : usual, size_ - size_ / 4, size_ + size_ / 4);
  size_ = std::max({carried, kept, kLeastSize});
}

// Commits need the primary's log, and one other.
uint64_t Window::log_room() const {
  return std::min(last_.log_room, std::ranges::max(last_.backups_log_room).value_or(UINT64_MAX));
}

bool Window::waits_for_own_checkpoint() const {
  const auto has_far_more = [&](std::optional<uint64_t> room) {
    return room.value_or(0) / 2 > last_.log_room;
  };
  return tightest_ && tightest_->backlog == Backlog::kLog &&
         std::ranges::count_if(last_.backups_log_room, has_far_more) == kReplicas - 1;
}

// Small requests cannot be slowed, only stopped. So bulk gets ever less of the last of the room.
void Window::spread_log_room(Instant now) {
  const auto room = static_cast<double>(log_room());
  const auto scarce = static_cast<double>(last_.log_size) / 2;
  const double for_bulk = room < scarce ? room * room / scarce : room;
  const auto share_for = [&](Duration time) { return for_bulk * (time / kRoomLasts); };
  end_for_log_ = std::min(end_for_log_ + share_for(now - std::exchange(looked_at_, now)),
                          static_cast<double>(last_.logged) + share_for(kLongestBurst));
}

uint64_t Window::end_for_disk() const {
  return last_.stored + kMostUnstored;
}

uint64_t Window::room(uint64_t logged) const {
  const uint64_t end = std::min({end_for_commits(), end_for_disk(), end_for_log()});
  return end - std::min(end, logged);
}

// Rounds cannot bound a long computation, or a stall. Entries then grow larger and rarer.
// But input that is held back goes unacknowledged, which costs TCP many round trips, so a full
// entry waits only as a last resort.
Duration Window::spacing(bool full) const {
  if (is_shut()) return Pacer::kLongestWait;
  const Duration lag = last_.own.lag;
  return std::clamp<Duration>(full ? (lag - kLongestLag) / 2 : lag - kInStep, 0ns,
                              Pacer::kLongestWait);
}

}  // namespace understudy::replica
