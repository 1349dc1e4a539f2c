#include "replica/policy/rejoin.h"

#include <algorithm>
#include <array>
#include <utility>

#include "replica/policy/chase.h"
#include "replica/policy/checkpoint_schedule.h"
#include "replica/policy/lag_meter.h"

namespace understudy::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// A cut, a copy and a restore leave a backlog of this age at the least.
constexpr Duration kBacklogOfACopy = 2s;
// They, and running that backlog, take about so long at peak load.
constexpr Duration kTimeOfAShortcut = 10s;
// A pace is measured over one to two such spans, which outlast a cut or a cold start. They grow
// with the rejoin, until a change of the load would show too late.
constexpr Duration kShortestSpan = 3s;
constexpr Duration kLongestSpan = 30s;
// For a joiner's sake, the primary's server works no more than this share of the time.
constexpr double kMostBusy = kWorkPerRest / (kWorkPerRest + 1.0);
// A replay never waits for input, so its caches stay warm. It takes this much of the time that the
// primary's server worked: 0.6 to 0.85 for a file server, and all of it for one that only computes.
constexpr double kWorkOfAReplay = 0.8;
// A restore fills about a gigabyte a second, for one large process as for thousands of small ones.
constexpr Duration kRestoreOfAByte = 1ns;
// Beyond this an estimate means nothing.
constexpr Seconds kEndless = 1000h;

uint64_t weight_of(LogPlace place) {
  return log_weight(place.index, place.bytes);
}

bool runs(Rejoin::State state) {
  return state == Rejoin::State::kReplaying || state == Rejoin::State::kTooSlow;
}

}  // namespace

std::string_view Rejoin::name() const {
  constexpr std::array kNames = {"in step",   "awaiting",  "copying",
                                 "restoring", "replaying", "too slow"};
  return kNames.at(static_cast<size_t>(state_));
}

void Rejoin::look(const Copy& copy, std::optional<Lead> lead, Instant now) {
  // Another life of the server has another pace.
  if (std::exchange(copy_, copy).runs != copy.runs && copy.runs) samples_.reset();
  if (copy.runs && state_ == State::kInStep && copy.lag < kReadyLag && !copy.wants_checkpoint)
    return;
  measure(lead, now);
  if (copy.wants_checkpoint) return enter(State::kAwaiting, now);
  if (!copy.runs) return enter(State::kRestoring, now);
  enter(gains_nothing() ? State::kTooSlow : State::kReplaying, now);
}

void Rejoin::look_while_copying(std::optional<Duration> left, std::optional<Lead> lead,
                                Instant now) {
  INVARIANT(state_ == State::kCopying);
  copy_left_ = left;
  measure(lead, now);
}

void Rejoin::enter(State state, Instant now) {
  if (state == State::kRestoring) {
    restoring_since_ = restoring_since_.value_or(now);
  } else if (const auto since = std::exchange(restoring_since_, std::nullopt);
             since && runs(state)) {
    restore_took_ = now - *since;
  }
  state_ = state;
}

void Rejoin::copy_began(LogPlace checkpoint) {
  state_ = State::kCopying;
  restoring_since_.reset();
  copy_ = {.run = checkpoint};
  copy_left_.reset();
}

void Rejoin::copy_ended(bool succeeded, bool was_fresh) {
  state_ = State::kRestoring;
  restoring_since_.reset();
  has_skipped_ |= was_fresh;
  if (!succeeded) return;
  has_copied_ = true;
  least_gap_.reset();
}

void Rejoin::caught_up() {
  const Duration restore_took = restore_took_;
  *this = {};
  state_ = State::kInStep;
  restore_took_ = restore_took;
}

void Rejoin::measure(std::optional<Lead> lead, Instant now) {
  if (!lead) return samples_.reset();
  server_size_ = lead->size;
  const Sample sample{now, weight_of(copy_.run), weight_of(lead->run), lead->worked};
  // Then the primary, or the life of its server, is another.
  if (!samples_ || sample.lead < samples_->last.lead || sample.worked < samples_->last.worked) {
    samples_ = {now, sample, sample, sample};
  }
  auto& [began, first, next, last] = *samples_;
  last = sample;
  if (now - next.at >= std::clamp((now - began) / 4, kShortestSpan, kLongestSpan)) {
    first = std::exchange(next, sample);
  }
}

// A wide gap at the outset is quicker to skip than to run. Later it would waste a restore.
bool Rejoin::should_take(const Shortcut& shortcut, Instant now) {
  if (!least_gap_ && !copy_.runs) return false;
  least_gap_ = std::min(shortcut.skipped, least_gap_.value_or(shortcut.skipped));
  // The log may borrow room for a copy of the server that will catch up, or to spare the primary.
  const bool is_hopeless = copy_.runs && gains_nothing() && copy_.lag >= 2 * time_to_restore();
  const uint64_t room = is_hopeless && !shortcut.stops_primary ? 0 : shortcut.log_room;
  if (shortcut.skipped >= *least_gap_ + (shortcut.log_size + room) / 2) return true;
  behind_since_ = behind_since_.value_or(now);
  if (now < *behind_since_ + kBacklogOfACopy) {
    began_far_behind_ = shortcut.skipped >= shortcut.log_size / 2;
  }
  if (began_far_behind_ && !has_copied_ && !shortcut.stops_primary) return true;
  return !has_skipped_ && gains_too_slowly();
}

bool Rejoin::gains_nothing() const {
  return measured_for() >= kShortestSpan && !time_to_replay();
}

// Few entries can be much work. But one that runs none may be repeating a long computation.
bool Rejoin::gains_too_slowly() const {
  if (!copy_.runs || copy_.lag < kBacklogOfACopy + 2 * time_to_restore()) return false;
  if (measured_for() < kShortestSpan || samples_->last.own == samples_->first.own) return false;
  return time_to_replay().value_or(Duration::max()) > kTimeOfAShortcut + 2 * time_to_restore();
}

// The last one may have been of a server that had no clients yet.
Duration Rejoin::time_to_restore() const {
  return std::max(restore_took_, static_cast<int64_t>(server_size_) * kRestoreOfAByte);
}

std::optional<Duration> Rejoin::time_to_replay() const {
  const auto gap_at = [](const Sample& sample) {
    return static_cast<double>(sample.lead - std::min(sample.lead, sample.own));
  };
  const double gap = gap_at(samples_->last);
  const double gained = gap_at(samples_->first) - gap;
  if (gap == 0) return 0ns;
  if (gained <= 0) return std::nullopt;
  return std::chrono::duration_cast<Duration>(
      std::min(Seconds(measured_for()) * gap / gained, kEndless));
}

// Until it runs, its machine is taken to be as quick as the primary's.
std::optional<Duration> Rejoin::time_left() const {
  if (measured_for() < 1s || state_ == State::kAwaiting) return std::nullopt;
  if (runs(state_)) return time_to_replay();
  if (state_ == State::kCopying && !copy_left_) return std::nullopt;
  const auto& [began, first, next, last] = *samples_;
  const Seconds span = measured_for();
  const Duration restoring = last.at - restoring_since_.value_or(last.at);
  const Seconds copying = state_ == State::kCopying ? *copy_left_ : 0ns;
  const Seconds stopped =
      copy_.runs ? 0s : copying + std::max<Duration>(time_to_restore() - restoring, 0ns);
  const auto gap = static_cast<double>(last.lead - std::min(last.lead, last.own));
  const auto logged = static_cast<double>(last.lead - first.lead);
  const Seconds age = logged == 0 ? 0s : span * gap / logged;
  const double busy = kWorkOfAReplay * (last.worked - first.worked) / span;
  const Seconds left = stopped + (age + stopped) * busy / (1 - std::min(busy, kMostBusy));
  return std::chrono::duration_cast<Duration>(std::min(std::max(left, copying), kEndless));
}

}  // namespace understudy::replica
