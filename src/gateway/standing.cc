#include "gateway/standing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "gateway/refusal.h"

namespace understudy::gateway {
namespace {

// Clients resend after 0.6 s, and should find another gateway by then.
constexpr Duration kTimeToAnswer = 150ms;
constexpr Duration kWordLife = 400ms;
constexpr Duration kForgetAfter = 10s;
constexpr Duration kLongestShunning = 10min;

void keep_since(Instant& since, bool holds, Instant now) {
  since = holds ? std::min(since, now) : kNever;
}

}  // namespace

bool Standing::is_slow(Instant now) const {
  return !flaw_.empty() || std::ranges::any_of(own_, [&](const auto& own) {
    return now < own.second.slow + kSlowFor;
  });
}

void Standing::remember_slowness(Instant now) {
  const bool recovers = was_slow_ && !is_slow(now);
  was_slow_ = is_slow(now);
  if (!recovers) return;
  const bool forgiven = now > shunned_until_ + kLongestShunning;
  shunned_for_ = forgiven ? 0ns : std::clamp<Duration>(4 * shunned_for_, 30s, kLongestShunning);
  shunned_until_ = now + shunned_for_;
}

// A gateway is given up for all groups at once, so the other must be no worse for any.
std::string Standing::compare(const std::string& name, const Peer& peer, Instant now) const {
  std::string reason;
  bool serves = false;
  for (const auto& [group, own] : own_) {
    const auto found = peer.groups.find(group);
    const Service other = found == peer.groups.end() ? Service() : found->second;
    if (own.goes_on(now) && !other.goes_on(peer.heard)) return "";
    serves |= own.goes_on(now);
    // A failover ends and begins service everywhere at about the same time.
    const Instant since = gives_up_.empty() ? std::max(other.began, own.last) : own.last;
    if (reason.empty() && other.last > since + Service::kGap && now < other.last + kRefuseAfter) {
      reason = fmt::format("group \"{}\" serves gateway \"{}\", and not this one", group, name);
    }
  }
  if (!reason.empty() || !serves || peer.slow || !is_slow(now)) return reason;
  if (!flaw_.empty()) return flaw_;
  return fmt::format("its machine or its network is slow, and gateway \"{}\" is not", name);
}

void Standing::review(Services own, bool has_peers, Instant now) {
  own_ = std::move(own);
  remember_slowness(now);
  const auto any_group = [this](const auto& test) {
    return std::ranges::any_of(own_, [&](const auto& group) { return test(group.second); });
  };
  const bool unserved = any_group([&](const Service& group) { return !group.goes_on(now); });
  keep_since(trouble_since_, has_peers && (unserved || is_slow(now)), now);
  std::erase_if(peers_, [&](const auto& peer) { return now > peer.second.heard + kForgetAfter; });

  std::string reason = obstacle_;
  bool in_company = any_group([&](const Service& group) {
    return group.goes_on(now) || now <= group.heard_majority + Service::kGap;
  });
  for (const auto& [name, peer] : peers_) {
    if (now > peer.heard + kWordLife) continue;
    in_company = true;
    if (reason.empty()) reason = compare(name, peer, now);
  }
  keep_since(alone_since_, !in_company && now - kTimeToAnswer >= trouble_since_, now);
  // If any other gateway is left, that one takes the clients and keeps them.
  if (is_alone() && now < alone_since_ + kStepAside &&
      any_group(std::mem_fn(&Service::has_begun))) {
    reason = "it hears neither a majority nor another gateway";
  }
  gives_up_ = std::move(reason);
}

Instant Standing::next_review(Instant now) const {
  Instant next = now + Service::kGap;
  for (const auto& [group, own] : own_) {
    next = std::min(next, now < own.carried + kSlowFor ? now : own.last + Service::kGap);
  }
  return is_in_trouble() ? now + kInterval : std::max(next, now + kInterval);
}

Question Standing::ask(Instant now) const {
  Question question{now.time_since_epoch()};
  for (const auto& [group, own] : own_) {
    if (!own.goes_on(now)) question.unserved.value.insert(group);
  }
  return question;
}

Word Standing::answer(const Question& question, const Services& services, Instant now) const {
  // A gateway that is merely slow must not leave its clients to one that shuts them out.
  Word word{.asked_at = question.asked_at,
            .slow = was_slow_ || now < shunned_until_ || !obstacle_.empty()};
  for (const auto& [group, own] : services) {
    if (!own.has_begun()) continue;
    const Instant confirmed = std::max(own.confirmed, own.began);
    const Instant last = question.unserved.value.contains(group) ? confirmed : own.last;
    word.groups[group] = {now - own.began, std::max(now - last, 0ns), now - confirmed};
  }
  return word;
}

void Standing::hear(const std::string& peer, const Word& word) {
  const Instant asked(word.asked_at);
  Peer& known = peers_[peer];
  known.heard = asked;
  known.slow = word.slow;
  for (const auto& [group, served] : word.groups) {
    Service& service = known.groups[group];
    service.began = asked - served.began;
    // A question that took longer to arrive makes the same moment look earlier.
    service.last = std::max(service.last, asked - served.last);
    service.confirmed = std::max(service.confirmed, asked - served.confirmed);
  }
}

Instant Standing::served_elsewhere(const std::string& group) const {
  Instant latest = Instant::min();
  for (const auto& [name, peer] : peers_) {
    const auto found = peer.groups.find(group);
    if (found != peer.groups.end()) latest = std::max(latest, found->second.confirmed);
  }
  return latest;
}

}  // namespace understudy::gateway
