#include "gateway/refusal.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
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

}  // namespace

Refusal::Refusal(Instant now) : last_served_(now), last_input_(now), doubtful_until_(now) {
  heard_.fill(now);
}

void Refusal::hear_replica(Slot slot, bool promising, Instant now) {
  // When one replica is heard again, the links to the others may be about to follow.
  if (now - std::exchange(heard_.at(slot), now) > kOutOfTouch) doubt_for(time_to_redial(), now);
  if (promising) doubt_for(kLongestDoubt, now);
  // One replica proves nothing: it may have been cut off together with this gateway.
  const auto in_touch = [now](Instant heard) { return now - heard <= kOutOfTouch; };
  if (std::count_if(heard_.begin(), heard_.end(), in_touch) > 1) last_input_ = now;
}

// Clients' packets show that this gateway ran and had a network. Else it may have had neither.
void Refusal::hear_client(Instant now) {
  if (now - std::exchange(last_input_, now) > kHarmlessSilence) doubt_for(time_to_redial(), now);
}

void Refusal::note_freeze(Instant now) {
  doubt_for(kLongestDoubt, now);
}

void Refusal::note_service(Instant now) {
  last_served_ = now;
  refusing_ = false;
}

Duration Refusal::time_to_redial() const {
  return std::min(kTimeToRedial + kRoundTripsToRedial * distance_, kLongestDoubt);
}

void Refusal::doubt_for(Duration time, Instant now) {
  INVARIANT(time <= kLongestDoubt);
  doubtful_until_ = std::max(doubtful_until_, now + time);
}

bool Refusal::run(Instant now) {
  return now >= last_served_ + kRefuseAfter && !std::exchange(refusing_, true);
}

Refusal::Verdict Refusal::judge(ByteView syn, Instant now) {
  if (!refusing_) return Verdict::kAdmit;
  if (now >= doubtful_until_) return Verdict::kRefuse;
  if (doubtful_.size() == kMostDoubtfulSyns || syn.size() > kLargestDoubtfulSyn) {
    return Verdict::kNoRoom;
  }
  doubtful_.push_back({now + kLongestDoubt, copy_of(syn)});
  return Verdict::kWait;
}

Instant Refusal::next_refusal() const {
  return doubtful_.empty() ? kNever : std::min(doubtful_.front().refuse_by, doubtful_until_);
}

std::optional<Refusal::Resolved> Refusal::resolve(Instant now) {
  while (!doubtful_.empty() && !(refusing_ && now < next_refusal())) {
    DoubtfulSyn syn = std::move(doubtful_.front());
    doubtful_.pop_front();
    if (refusing_ || now < syn.refuse_by) return Resolved{std::move(syn.packet), refusing_};
  }
  return std::nullopt;
}

Instant Refusal::deadline() const {
  return refusing_ ? next_refusal() : last_served_ + kRefuseAfter;
}

}  // namespace understudy::gateway
