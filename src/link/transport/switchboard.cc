#include "link/transport/switchboard.h"

#include "base/idle_tick.h"
#include "link/transport/bundle.h"
#include "link/transport/connection.h"

namespace understudy::link {
namespace {

// Alarms are rounded up to this, so that hundreds of links share a wake-up.
constexpr Duration kAlarmGrain = 20ms;
// An alarm this late means that we were stopped.
constexpr Duration kOwnStall = 200ms;

}  // namespace

Switchboard::Switchboard(EventLoop& loop, Keys keys)
    : loop_(loop), keys_(std::move(keys)), scratch_(Receiver::kBytesPerRead) {
  INVARIANT(!keys_.empty());
}

bool Switchboard::has_key(const Key& key) const {
  return std::ranges::count(admitted_keys_, key) != 0;
}

Lanes* Switchboard::sending_lanes() {
  if (!sending_lanes_) sending_lanes_ = Lanes::for_sending();
  return sending_lanes_.get();
}

Lanes* Switchboard::receiving_lanes() {
  if (!receiving_lanes_) receiving_lanes_ = Lanes::for_receiving();
  return receiving_lanes_.get();
}

void Switchboard::set_keys(Keys keys, const Keys& mirrors) {
  INVARIANT(!keys.empty());
  admitted_keys_ = keys_ = std::move(keys);
  admitted_keys_.insert(admitted_keys_.end(), mirrors.begin(), mirrors.end());
  for (Connection* connection : connections_) connection->keys_changed();
}

void Switchboard::ring_alarms(Instant now) {
  while (!alarms_.empty() && alarms_.begin()->first <= now) {
    const auto [when, alarm] = *alarms_.begin();
    if (when != Instant() && now - when > kOwnStall) stalled_until_ = now;
    alarm->cancel();
    const std::function<void(Instant)> ring = alarm->ring_;
    ring(now);
  }
}

void Switchboard::deal_soon(Bundle& bundle) {
  dealers_.insert(&bundle);
  next_deal_ = Instant();
}

void Switchboard::deal(Instant now) {
  next_deal_ = kNever;
  std::erase_if(dealers_, [&](Bundle* bundle) {
    const Instant again = bundle->deal(now);
    next_deal_ = std::min(next_deal_, again);
    return again == kNever;
  });
}

void Switchboard::flush(Instant now) {
  another_turn_ = false;
  ring_alarms(now);
  deal(now);
  flushing_.swap(unflushed_);
  for (const std::weak_ptr<Wire>& weak : flushing_) {
    if (const std::shared_ptr<Wire> wire = weak.lock()) wire->flush(now);
  }
  flushing_.clear();
}

Instant Switchboard::deadline() const {
  if (another_turn_ || !unflushed_.empty()) return Instant();
  return std::min(alarms_.empty() ? kNever : alarms_.begin()->first, next_deal_);
}

Alarm::Alarm(Switchboard& board, std::function<void(Instant now)> ring)
    : alarms_(board.alarms_), ring_(std::move(ring)) {}

void Alarm::set(Instant when) {
  move_to(when + kAlarmGrain - (when.time_since_epoch() + idle_tick_phase) % kAlarmGrain);
}

void Alarm::move_to(Instant when) {
  cancel();
  place_ = alarms_.emplace(when, this);
}

void Alarm::cancel() {
  if (place_) alarms_.erase(*place_);
  place_.reset();
}

}  // namespace understudy::link
