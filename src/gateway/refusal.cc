#include "gateway/refusal.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/rest.h"
#include "gateway/flow.h"
#include "link/gateway/protocol.h"

namespace understudy::gateway {
namespace {

constexpr Duration kOutOfTouch = 3 * link::kLeaseRenewal;
// How long a primary that is known of, or an election, may take to come within reach.
constexpr Duration kLongestDoubt = 800ms;
// A gap in all input that is shorter than this, and the doubt after it, end before refusal begins.
constexpr Duration kHarmlessSilence = kRefuseAfter - kLongestDoubt;
constexpr int kRoundTripsToRedial = 4;
constexpr size_t kMostDoubtfulSyns = 4096;
constexpr size_t kLargestDoubtfulSyn = 256;
constexpr size_t kMostAccepted = 8192;

uint32_t fingerprint(const tcp::Segment& syn) {
  return flow_of(syn) ^ syn.sequence;
}

}  // namespace

Refusal::Refusal(Instant now) : confirmed_(now), last_input_(now), doubtful_until_(now) {
  heard_.fill(now);
}

void Refusal::hear_replica(Slot slot, bool promising, Instant now) {
  // When one replica is heard again, the links to the others may be about to follow.
  if (now - std::exchange(heard_.at(slot), now) > kOutOfTouch) doubt_for(time_to_redial(), now);
  if (heard_majority() >= rest_end_) confirmed_ = last_served();
  if (promising && !news_may_be_stale(now)) doubt_for(kLongestDoubt, now);
  // One replica proves nothing: it may have been cut off together with this gateway.
  const auto in_touch = [now](Instant heard) { return now - heard <= kOutOfTouch; };
  if (std::count_if(heard_.begin(), heard_.end(), in_touch) > 1) last_input_ = now;
}

// Clients' packets show that this gateway ran and had a network. Else it may have had neither.
void Refusal::hear_client(Instant now) {
  if (now - std::exchange(last_input_, now) > kHarmlessSilence) doubt_for(time_to_redial(), now);
}

Instant Refusal::heard_majority() const {
  std::array heard = heard_;
  std::ranges::sort(heard);
  return heard[1];
}

void Refusal::note_freeze(Instant now) {
  doubt_for(kLongestDoubt, now);
}

// A replica that was left alone at rest does not know it yet.
bool Refusal::news_may_be_stale(Instant now) const {
  return now < rest_end_ + kRest + kLongestDoubt && heard_majority() < rest_end_;
}

void Refusal::hear_of_service(Instant then, Instant now) {
  note_service_elsewhere(news_may_be_stale(now) ? now + time_to_redial() - kRefuseAfter : then);
}

void Refusal::note_service(Instant now) {
  if (news_may_be_stale(now)) return;
  confirmed_ = now;
  refusing_ = false;
}

void Refusal::note_service_elsewhere(Instant then) {
  serves_until_ = std::max(serves_until_, then + kRefuseAfter);
}

void Refusal::note_accepted(const tcp::Segment& syn) {
  if (accepted_.size() == kMostAccepted) accepted_.pop_front();
  accepted_.push_back(fingerprint(syn));
}

Duration Refusal::time_to_redial() const {
  return std::min(kTimeToRedial + kRoundTripsToRedial * distance_, kLongestDoubt);
}

void Refusal::doubt_for(Duration time, Instant now) {
  INVARIANT(time <= kLongestDoubt);
  doubtful_until_ = std::max(doubtful_until_, now + time);
}

bool Refusal::run(Instant now) {
  return now >= confirmed_ + kRefuseAfter && !std::exchange(refusing_, true);
}

Refusal::Verdict Refusal::judge(ByteView syn, Instant now) {
  if (!refusing_) return Verdict::kAdmit;
  if (std::ranges::count(accepted_, fingerprint(tcp::peek_segment(syn).value())) > 0) {
    return Verdict::kWait;
  }
  if (now >= std::max(doubtful_until_, serves_until_)) return Verdict::kRefuse;
  if (doubtful_.size() == kMostDoubtfulSyns || syn.size() > kLargestDoubtfulSyn) {
    return Verdict::kNoRoom;
  }
  doubtful_.push_back({now + kLongestDoubt, copy_of(syn)});
  return Verdict::kWait;
}

Instant Refusal::next_refusal() const {
  if (doubtful_.empty()) return kNever;
  return std::min(doubtful_.front().refuse_by, std::max(doubtful_until_, serves_until_));
}

std::optional<Refusal::Resolved> Refusal::resolve(Instant now) {
  while (!doubtful_.empty() && !(refusing_ && now < next_refusal())) {
    DoubtfulSyn syn = std::move(doubtful_.front());
    doubtful_.pop_front();
    // Otherwise its client is about to send it again.
    if (refusing_ ? now >= serves_until_ : now < syn.refuse_by) {
      return Resolved{std::move(syn.packet), refusing_};
    }
  }
  return std::nullopt;
}

Instant Refusal::deadline() const {
  return refusing_ ? next_refusal() : confirmed_ + kRefuseAfter;
}

}  // namespace understudy::gateway
