#include "replica/group/group_clock.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// Peers' readings arrive late, so within this much the machine's own is the better one.
constexpr Duration kAgreement = 1s;

// The time of day counts this much of an outage, so that a failover leaves it right.
constexpr Duration kCounted = 1s;
// An outage that is this much longer than the hold ends leases all the same, so it is leapt over.
constexpr Duration kUsualLease = 90s;
// Monotonic time leaves a longer one out for good.
constexpr Duration kMostOwed = 15min;
constexpr Duration kOutageToTell = 2s;
// A few round trips on a long path, and a delayed acknowledgment. A dead client costs all of it.
constexpr Duration kLongestSettling = 1s;
// Of a client that dials for each request.
constexpr Duration kLongestSilence = 1min;

// Clients of locks allow for clocks that drift by 1%.
constexpr int kDrift = 100;
// A server that pings at half of its timeout still does so in time.
constexpr int kQuietGain = 2;
// For each second of a hurry. Samba's 35 s for a lease break are then 7. Its 6 s for TCP's
// acknowledgment stay nearly whole, since the hurry stops while output is being resent.
constexpr int kHurriedGain = 4;
// A hurry would take as much of those 35 s as this leap does, and would make dates late besides.
constexpr Duration kHarmlessLeap = 20s;
// What a hurry gains in those 7 s.
constexpr Duration kMostHaste = 28s;
// As fast as Linux lets a clock be slewed.
constexpr int kSlew = 10;
// Standing still would hang the clients that are served meanwhile, at the server's first sleep.
constexpr int kCrawl = 20;
// A client resends after as long again as it has tried, which began before we knew of the outage.
constexpr Duration kBackOffSlack = 3s;
constexpr Duration kLongestBackOff = 120s;

}  // namespace

void Haste::follow(Times last, Times next) {
  const Duration step = next.monotonic - last.monotonic;
  pass(step, next.real - last.real - step);
}

void Haste::pass(Duration step, Duration gain) {
  lately = std::clamp(lately - step + gain, 0ns, kMostHaste);
  beyond_hurry = std::clamp(beyond_hurry - step * kHurriedGain + gain, 0ns, kMostHaste);
}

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
                         const Clients& clients, std::optional<OutageRules> rules) {
  const Duration elapsed = now - last_turn_;
  const Duration awake = std::min(elapsed, kLongestStep + rest.excuse(last_turn_));
  const Duration served = serving ? awake : 0ns;
  const bool one_spoke = has_read_ && clients.bytes_so_far != clients_.bytes_so_far;
  // Those who gave up in an outage have waited too, though their resets may arrive before its end.
  const bool some_have_waited = outage_ >= kOutageToTell && rules_ && clients_.connected;
  last_turn_ = now;
  clients_ = clients;
  clients_.connected |= some_have_waited;
  rules_ = rules;
  is_serving_ = serving;
  clients_are_back_ = serving && (!clients.are_unheard || patience_ == 0ns);

  release_if_unawaited();
  if (served > 0ns) outage_ = {};
  if (clients_are_back_) settling_ -= std::min(settling_, served);
  if (serving && !clients.owe_acknowledgments) settling_ = {};
  if (served < elapsed && knows_the_time_) note_outage(elapsed - served);
  decide();
  if (one_spoke) note_data();
  const Duration step = crawls() ? served / kCrawl : served + catch_up(served);
  if (step < served) miss(served - step);
  decide();
  stood_ += std::max(awake - step, 0ns);
  patience_ -= std::min(patience_, served);
  expected_for_ -= std::min(expected_for_, served);
  if (silence_) *silence_ += step;

  times_.monotonic = std::max(times_.monotonic + step, logged.monotonic);
  // A time that is ahead keeps running, so that timeouts still expire, and loses a tenth.
  times_.real += step - step / kSlew;
  if (!has_read_) times_.real = logged.real + (times_.monotonic - logged.monotonic);
}

// The outage may have lost a resend that was already late.
void GroupClock::note_outage(Duration time) {
  const bool backs_off_further = crawls() && outage_ + time >= kCounted;
  outage_ += time;
  miss(time);
  if (clients_.may_be_awaited && !clients_.wait_for_server &&
      (outage_ >= kOutageToTell || backs_off_further)) {
    patience_ = std::max(patience_, std::min(trouble_, kLongestBackOff) + kBackOffSlack);
    settling_ = kLongestSettling;
  }
  release_if_unawaited();
}

void GroupClock::note_data() {
  held_ = {.seen = held_.total()};
  none_was_served_ = false;
  if (silence_ && *silence_ <= kLongestSilence) {
    expected_for_ = std::max(expected_for_, 2 * (*silence_ + kLongestStep));
  }
  silence_ = 0ns;
}

void GroupClock::miss(Duration time) {
  const Duration counted = std::clamp(kCounted - missed_lately_, 0ns, time);
  if (!clients_.wait_for_server && time > counted) {
    undecided_ += time - counted;
    none_was_served_ = true;
  }
  haste_.pass(0ns, counted);
  trouble_ += time;
  missed_lately_ += time;
  if (missed_lately_ < kOutageToTell) return;
  has_outage_ = true;
  missed_lately_ = kCounted;
}

// Whether an outage is too long shows only at its end. A restart before that would also spend the
// new server's grace period on clients that cannot reach it.
void GroupClock::decide() {
  if (undecided_ == 0ns || awaits_start_ || !rules_) return;
  if ((rules_->restarts() || rules_->hurries) && !is_serving_) return;
  awaits_start_ = undecided_ + kCounted > rules_->restart_after;
  if (awaits_start_) return;
  if (!rules_->holds_clock) return void(undecided_ = {});
  if (rules_->hurries && held_.total() == 0ns &&
      haste_.lately + undecided_ <= kCounted + kHarmlessLeap) {
    return haste_.pass(0ns, std::exchange(undecided_, {}));
  }

  const Duration held = std::clamp(most_held() - held_.total(), 0ns, undecided_);
  held_.unseen += held;
  undecided_ -= held;
  if (rules_->restarts()) {
    // Earlier outages have left no room to hold this one.
    awaits_start_ = undecided_ > kOutageToTell;
  } else {
    undecided_ = {};
    if (trouble_ > most_held() + kUsualLease) held_.unseen = {};
  }
}

Duration GroupClock::most_held() const {
  return std::max(rules_->most_held, rules_->restarts() ? rules_->restart_after : 0s);
}

bool GroupClock::cannot_wait() const {
  return rules_ && rules_->holds_clock && rules_->restarts() &&
         held().total() + patience_ > most_held();
}

void GroupClock::release_if_unawaited() {
  if (clients_.connected) return;
  if (outage_ >= kOutageToTell || !none_was_served_) patience_ = {};
  if (patience_ > 0ns || expected_for_ > 0ns) return;
  held_.unseen = settling_ = {};
  if (!awaits_start_) undecided_ = {};
}

// Those who gave up their connections in the outage may be dialling again, unless one was served.
bool GroupClock::crawls() const {
  return patience_ > 0ns && (clients_.connected ? clients_.must_resend : none_was_served_);
}

bool GroupClock::hurries() const {
  return rules_ && rules_->hurries && held_.total() > 0ns && clients_are_back_ && !is_settling() &&
         !clients_.have_lost_output && haste_.beyond_hurry <= kCounted;
}

Duration GroupClock::catch_up(Duration step) {
  if (patience_ == 0ns) trouble_ = outage_;
  missed_lately_ -= std::min(missed_lately_, step);
  const Duration hurried = hurries() ? std::min(held_.total(), step * kHurriedGain) : 0ns;
  haste_.pass(step, hurried);
  if (hurried > 0ns) {
    const Duration unseen = std::min(held_.unseen, hurried);
    held_ = {held_.seen - (hurried - unseen), held_.unseen - unseen};
    return 0ns;
  }
  if (!rules_ || !rules_->hurries) held_.unseen -= std::min(held_.unseen, step / kQuietGain);
  const Duration gain = gain_in(step);
  (held_.seen > 0ns ? held_.seen : owed_) -= gain;
  return gain;
}

Duration GroupClock::gain_in(Duration time) const {
  return std::min(time / kDrift, held_.seen > 0ns ? held_.seen : owed_);
}

Instant GroupClock::instant_of(Duration monotonic) const {
  const Duration left = std::min<Duration>(monotonic - times_.monotonic, 1h);
  if (left <= 0ns || outage_ > 0ns) return last_turn_ + left;
  return last_turn_ + (crawls() ? left * kCrawl : left - gain_in(left));
}

std::optional<ClockReading> GroupClock::reading() const {
  if (!knows_the_time_) return predecessor_;
  // Until the server has started again, a successor must find the outage as long.
  const Duration outage = std::max(outage_, undecided_);
  return ClockReading{times_.monotonic, held(), boot_, outage, patience_, expected_for_};
}

// An idle predecessor served for seconds after its last entry.
void GroupClock::take_over(Duration logged_hold, Haste logged_haste) {
  constexpr Duration kSameMoment = 5 * kRest;
  boot_ = times_.real - times_.monotonic;
  held_.seen = logged_hold;
  haste_ = logged_haste;
  patience_ = std::min(logged_hold, kLongestBackOff);  // That outage may have only just ended.
  if (!predecessor_ || abs(predecessor_->monotonic - times_.monotonic) > kSameMoment) return;
  const Duration served = std::max(predecessor_->monotonic - times_.monotonic, 0ns);
  times_ = {times_.real + served, times_.monotonic + served};
  haste_.pass(served, 0ns);
  held_.seen = std::max(held_.seen, predecessor_->held.seen);
  const Duration unseen = std::max(predecessor_->held.total() - held_.seen, 0ns);
  undecided_ = std::min(unseen, predecessor_->outage);
  held_.unseen = unseen - undecided_;
  none_was_served_ = unseen > 0ns;
  boot_ = predecessor_->boot;
  trouble_ = outage_ = predecessor_->outage;
  patience_ = predecessor_->patience;
  expected_for_ = predecessor_->expected_for;
}

Times GroupClock::read(Duration own, std::vector<Duration> peers, bool server_starts,
                       std::optional<Duration> agreed, Duration logged_hold, Haste logged_haste) {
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

  if (!std::exchange(has_read_, true)) take_over(logged_hold, logged_haste);
  if (witnessed && !std::exchange(knows_the_time_, true)) {
    // The log may have dropped a hold since this replica heard of it.
    const Duration lag = std::max(*witnessed - times_.real, 0ns);
    held_.seen = std::min(held_.seen, lag);
    held_.unseen = std::min(held_.unseen, lag - held_.seen);
    undecided_ = std::min(undecided_, lag - held_.total());
    note_outage(lag - held().total());
    decide();
  }
  if (server_starts) {
    expect_nobody();
    undecided_ = {};
    haste_ = {};
    if (std::exchange(awaits_start_, false) || last_turn_ < drops_hold_until_) held_ = {};
    times_.real = best - held_.total();
    has_outage_ = false;
  } else if (witnessed) {
    times_.real = std::max(times_.real, *witnessed - held().total());
  }
  const Duration difference = times_.real - times_.monotonic;
  if (server_starts || difference - boot_ > kMostOwed) boot_ = difference;
  boot_ = std::min(boot_, difference + kAgreement);
  owed_ = std::max(difference - boot_, 0ns);
  ahead_ = times_.real - best;
  return times_;
}

}  // namespace understudy::replica
