#include "replica/group/group_clock.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Peers' readings arrive late, so within this much the machine's own is the better one.
constexpr Duration kAgreement = 1s;

// The time of day counts this much of an outage, so that a failover leaves it right.
constexpr Duration kCounted = 1s;
// Kerberos allows five minutes.
constexpr Duration kMostHeld = 270s;
// Clients' TCP has given up by then, so such an outage is not made up.
constexpr Duration kHopeless = 15min;
// While no data passes, a short hold is made up in strides. Then no later lease runs fast.
constexpr Duration kShortHold = 5s;
constexpr Duration kTimeToSpeak = 1s;
constexpr Duration kOutageToTell = 2s;

// As fast as Linux lets a clock be slewed.
constexpr int kSlew = 10;
// What monotonic time owes by itself shrinks at a rate that would take this long.
constexpr Duration kRepayment = 30s;
// Standing still would hang the clients that are served meanwhile, at the server's first sleep.
constexpr int kCrawl = 20;
// A client resends after as long again as it has tried, which began before we knew of the outage.
constexpr Duration kBackOffSlack = 3s;
constexpr Duration kLongestBackOff = 120s;

}  // namespace

void AgreedTime::compare(Duration own, std::vector<Duration> peers, Instant now) {
  std::vector<Duration> readings = std::move(peers);
  readings.push_back(own);
  std::ranges::sort(readings);
  if (readings.size() == 2 && readings[1] - readings[0] < kAgreement) {
    offset_ = std::clamp(at(now).value_or(own), readings[0], readings[1]) - now.time_since_epoch();
  }
  // Readings that have waited in a socket through a freeze are early, but soon replaced.
  const bool goes_back = readings.size() == 3 && offset_ && readings[1] < *at(now) - kLongestStep;
  going_back_since_ = goes_back ? std::min(going_back_since_, now) : kNever;
  if (goes_back && now - going_back_since_ < kAgreement) return;
  if (readings.size() == 3) offset_ = readings[1] - now.time_since_epoch();
}

std::optional<Duration> AgreedTime::at(Instant now) const {
  return offset_ ? std::optional(*offset_ + now.time_since_epoch()) : std::nullopt;
}

void GroupClock::advance(Times logged, Instant now, bool serving, const Rest& rest,
                         const Clients& clients) {
  const Duration elapsed = now - last_turn_;
  const Duration served = serving ? std::min(elapsed, kLongestStep + rest.excuse(last_turn_)) : 0ns;
  const bool one_spoke = has_read_ && clients.bytes_so_far != clients_.bytes_so_far;
  last_turn_ = now;
  clients_ = clients;

  if (served > 0ns) outage_ = {};
  if (served < elapsed && knows_the_time_) note_outage(elapsed - served);
  if (one_spoke) quiet_.reset();
  const Duration step = crawls() ? served / kCrawl : served + catch_up(served);
  if (step < served) miss(served - step);
  patience_ -= std::min(patience_, served);

  times_.monotonic = std::max(times_.monotonic + step, logged.monotonic);
  // A time that is ahead keeps running, so that timeouts still expire, and loses a tenth.
  times_.real += step - step / kSlew;
  if (!has_read_) times_.real = logged.real + (times_.monotonic - logged.monotonic);
}

void GroupClock::note_outage(Duration time) {
  outage_ += time;
  miss(time);
  if (outage_ > kHopeless) held_ = {};
  if (clients_.may_wait && outage_ >= kOutageToTell) {
    const bool is_news = outage_ - time < kOutageToTell;
    patience_ = std::min(patience_ + (is_news ? outage_ + kBackOffSlack : time),
                         kLongestBackOff + kBackOffSlack);
  }
}

void GroupClock::miss(Duration time) {
  if (held_ == 0ns && missed_lately_ == 0ns) quiet_ = 0ns;
  const Duration counted = std::clamp(kCounted - missed_lately_, 0ns, time);
  if (clients_.may_wait) held_ = std::min(held_ + time - counted, kMostHeld);
  missed_lately_ += time;
  if (missed_lately_ < kOutageToTell) return;
  has_outage_ = true;
  missed_lately_ = kCounted;
}

Duration GroupClock::catch_up(Duration step) {
  missed_lately_ -= std::min(missed_lately_, step);
  Duration gain = gain_in(step);
  (held_ > 0ns ? held_ : owed_) -= gain;
  if (quiet_ && (*quiet_ += step) >= kTimeToSpeak) {
    const Duration stride = held_ <= kShortHold ? std::min(held_, kTimeToSpeak) : 0ns;
    held_ -= stride;
    gain += stride;
    quiet_ = 0ns;
  }
  return gain;
}

Duration GroupClock::gain_in(Duration time) const {
  const Duration share = owed_ / (kRepayment / 1ms) * (std::min(time, kRepayment) / 1us) / 1000;
  return std::min(time / kSlew, held_ > 0ns ? held_ : share);
}

Instant GroupClock::instant_of(Duration monotonic) const {
  const Duration left = std::min<Duration>(monotonic - times_.monotonic, 1h);
  if (left <= 0ns) return last_turn_ + left;
  return last_turn_ + (crawls() ? left * kCrawl : left - gain_in(left));
}

std::optional<ClockReading> GroupClock::reading() const {
  return knows_the_time_ ? ClockReading{times_.monotonic, held_, boot_, outage_, patience_}
                         : predecessor_;
}

// An idle predecessor served for seconds after its last entry.
void GroupClock::take_over() {
  constexpr Duration kSameMoment = 5 * kRest;
  boot_ = times_.real - times_.monotonic;
  if (!predecessor_ || abs(predecessor_->monotonic - times_.monotonic) > kSameMoment) return;
  const Duration served = std::max(predecessor_->monotonic - times_.monotonic, 0ns);
  times_ = {times_.real + served, times_.monotonic + served};
  held_ = predecessor_->held;
  boot_ = predecessor_->boot;
  outage_ = predecessor_->outage;
  patience_ = predecessor_->patience;
}

Times GroupClock::read(Duration own, std::vector<Duration> peers, bool server_starts,
                       std::optional<Duration> agreed) {
  std::vector<Duration> readings = std::move(peers);
  readings.push_back(own);
  std::ranges::sort(readings);
  // Of two clocks, believe the one nearer to what was last agreed, or else logged.
  const auto error_of = [expected = agreed.value_or(times_.real)](Duration reading) {
    return std::chrono::abs(reading - expected);
  };
  const Duration believed = readings.size() == 2 ? std::ranges::min(readings, {}, error_of)
                                                 : readings[readings.size() / 2];
  const Duration best = std::chrono::abs(own - believed) < kAgreement ? own : believed;
  std::optional<Duration> witnessed;
  if (readings.size() > 1 || server_starts) witnessed = best;
  // The steady clock seconds the own one, when the peers' readings are old or missing.
  if (agreed) witnessed = std::max(witnessed, std::optional(std::min(own, *agreed)));

  if (!std::exchange(has_read_, true)) take_over();
  if (witnessed && !std::exchange(knows_the_time_, true)) {
    note_outage(std::max(*witnessed - held_ - times_.real, 0ns));
  }
  if (server_starts) {
    // The hold outlives the server, whose files may have expiry dates by the late clock.
    times_.real = best - held_;
    has_outage_ = false;
  } else if (witnessed) {
    times_.real = std::max(times_.real, *witnessed - held_);
  }
  const Duration difference = times_.real - times_.monotonic;
  if (server_starts || difference - boot_ > kHopeless) boot_ = difference;
  boot_ = std::min(boot_, difference + kAgreement);
  owed_ = std::max(difference - boot_, 0ns);
  ahead_ = times_.real - best;
  return times_;
}

}  // namespace understudy::replica
