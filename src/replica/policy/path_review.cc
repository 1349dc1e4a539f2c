#include "replica/policy/path_review.h"

#include <algorithm>

namespace understudy::replica {
namespace {

// The primary's link may share its network card with two links to backups.
constexpr int kLinks = 3;
constexpr int kQuickerBy = kLinks + 1;
// A trial is what the choked path carries in this long, within bounds.
constexpr Duration kTrialSpan = 200ms;
constexpr uint64_t kLeastTrial = 64 * kKiB;
constexpr uint64_t kMostTrial = 2 * kMiB;
constexpr Duration kLongestTrial = 600ms;
// Beyond this, a trial would time the machines and not the path.
constexpr uint64_t kFastestChoke = 64 * kMiB;
constexpr Duration kFirstRest = 50ms;
constexpr Duration kLongestRest = 16s;
constexpr Duration kEpisodeGap = 5s;
// A gateway that was away gave up by itself, and TCP takes a while to see that it is back.
constexpr Duration kBackFor = 1s;

}  // namespace

void PathReview::look(bool may_race, Instant now) {
  const log::Node& node = group_.node;
  if (std::exchange(epoch_, node.epoch()) != epoch_) {
    meters_.clear();
    log_meter_ = load_meter_ = {};
    races_.clear();
  }
  const bool leads = node.role() == log::Role::kLeader;
  const Condition* leader = node.leader() ? group_.peers.find(*node.leader(), now) : nullptr;
  paths_ = {.chokes = leads ? measure(now) : Chokes()};
  if (leads) paths_.log_rate = measure_log(now);
  is_beaten_ = false;
  outdone_.clear();
  const Chokes chokes =
      with_reported(leader && leader->epoch == epoch_ ? leader->gateways.paths : paths_, now);
  if (chokes.empty()) {
    if (now > choked_at_ + kEpisodeGap) races_.clear();
    return;
  }
  choked_at_ = now;
  if (leads) return lead(chokes, now);
  for (const auto& [route, rate] : chokes) {
    if (may_race && beats(route, rate, now)) paths_.better_in = epoch_;
  }
}

// An idle gateway's few bytes may be lost again and again beside a busy one's.
Chokes PathReview::measure(Instant now) {
  const bool one_is_busy = std::ranges::any_of(
      group_.gateways.all(), [&](const auto& entry) { return entry.second.carries_clients(now); });
  Chokes chokes;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    link::ChokeMeter& meter = meters_[route];
    if (!group_.gateways.is_reached(route, now)) missed_at_[route] = now;
    if (now >= meter.next_sample()) meter.sample(links_.delivery_to(route), now);
    if (meter.rate() && gateway.data_link && (gateway.carries_clients(now) || !one_is_busy)) {
      chokes[route] = *meter.rate();
    }
  }
  return chokes;
}

// A link may be choked because the log is on the same card twice. It is credited with half of all
// that, so that a backup does not win for being idle. But links that share a card get like shares.
uint64_t PathReview::measure_log(Instant now) {
  const log::Node& node = group_.node;
  if (now >= log_meter_.next_sample()) {
    const bool waits = node.replicated() < std::exchange(sampled_entry_, node.last().index);
    log_meter_.sample({node.base_at(sampled_entry_).bytes, waits}, now);
    load_meter_.sample({node.base_at(sampled_entry_).bytes, true}, now);
  }
  uint64_t rate = log_meter_.rate().value_or(0);
  for (const auto& [route, choked] : paths_.chokes) {
    rate = std::max(rate, std::min(load_meter_.rate().value_or(0) + choked / 2, kLinks * choked));
  }
  return rate;
}

// Each is credited with the most that any choked link carries, in either direction, since that one
// may have filled the primary's network card and left the others nothing.
Chokes PathReview::with_reported(const Paths& leaders, Instant now) const {
  Chokes chokes = leaders.chokes;
  for (const auto& [route, gateway] : group_.gateways.all()) {
    const link::Report& report = gateway.report;
    if (report.choke && report.epoch == epoch_ && group_.gateways.is_reached(route, now)) {
      chokes[route] = std::max(chokes[route], *report.choke);
    }
  }
  uint64_t most = leaders.log_rate;
  for (const auto& [route, rate] : chokes) most = std::max(most, rate);
  for (auto& [route, rate] : chokes) rate = most;
  return chokes;
}

void PathReview::lead(const Chokes& chokes, Instant now) {
  group_.peers.for_each(now, [&](Slot, const Condition& peer) {
    is_beaten_ |= peer.gateways.paths.better_in == epoch_;
  });
  if (is_beaten_) return;
  for (const auto& [other, gateway] : group_.gateways.all()) {
    const bool is_rival = group_.gateways.is_reached(other, now) && !chokes.contains(other) &&
                          gateway.beside != group_.settings.slot;
    if (!is_rival) continue;
    // Twice, which also lets the backups go first.
    if (!beats(other, chokes.begin()->second, now) || !races_[other].won_before) return;
    for (const auto& [route, rate] : chokes) {
      if (now > missed_at_[route] + kBackFor) outdone_.insert(route);
    }
    return;
  }
}

// By the last trial. Trials take from the clients, so they become rare unless things get worse.
bool PathReview::beats(Route route, uint64_t rate, Instant now) {
  if (rate > kFastestChoke || !group_.gateways.is_reached(route, now)) return false;
  Race& race = races_[route];
  const bool is_due =
      race.serial == 0 || now > race.must_end + (rate < race.rate / 2 ? 0ns : race.rest);
  if (is_due && links_.queued_for(route) < kLeastTrial) {
    const uint64_t bytes = std::clamp(rate * (kTrialSpan / 1ms) / 1000, kLeastTrial, kMostTrial);
    const std::chrono::microseconds there_and_back(2 * bytes * 1'000'000 / (rate + 1));
    race = {.serial = ++serial_,
            .rate = rate,
            .must_end = now + std::min<Duration>(there_and_back / kQuickerBy, kLongestTrial),
            .rest = std::clamp(2 * race.rest, kFirstRest, kLongestRest),
            .won_before = race.won};
    links_.send_trial(route, {race.serial, SharedBytes(Bytes(bytes))});
  }
  return race.won && rate <= 2 * race.rate + kLeastTrial;
}

void PathReview::echoed(Route route, const link::Trial& trial, Instant now) {
  const auto found = races_.find(route);
  if (found == races_.end() || found->second.serial != trial.serial) return;
  found->second.won = now <= found->second.must_end;
}

}  // namespace understudy::replica
