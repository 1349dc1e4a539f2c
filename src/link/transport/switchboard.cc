#include "link/transport/switchboard.h"

#include "link/transport/bundle.h"
#include "link/transport/connection.h"

namespace understudy::link {
namespace {

constexpr size_t kReadPerTurn = 256 * kKiB;
constexpr size_t kLongQueue = 16 * kKiB;
// Timers are rounded up to this, so that hundreds of links share a wake-up.
constexpr Duration kTimerGrain = 20ms;
// A check this late means that we were stopped, and so the silence may be our own doing.
constexpr Duration kOwnStall = 200ms;
// A primary sends in bulk to two peers and a gateway.
constexpr unsigned kWriters = 3;
constexpr unsigned kCoresForWriters = 4;

}  // namespace

Switchboard::Switchboard(EventLoop& loop, Keys keys, bool use_writers)
    : loop_(loop),
      keys_(std::move(keys)),
      use_writers_(use_writers && usable_cores() >= kCoresForWriters),
      wire_buffer_(kReadPerTurn) {
  INVARIANT(!keys_.empty());
}

WriterPool* Switchboard::writers() {
  if (!use_writers_) return nullptr;
  if (!writers_) writers_.emplace(kWriters, "link-writer");
  return &*writers_;
}

void Switchboard::flush_later(std::weak_ptr<Connection> connection) {
  unflushed_.push_back(std::move(connection));
}

void Switchboard::check_by(Instant when) {
  if (when >= next_check_) return;
  next_check_ = std::min(next_check_, when + kTimerGrain - when.time_since_epoch() % kTimerGrain);
}

void Switchboard::set_keys(Keys keys) {
  INVARIANT(!keys.empty());
  keys_ = std::move(keys);
  for (Connection* connection : connections_) connection->keys_changed();
}

void Switchboard::check_all(Instant now) {
  const bool stalled = now - std::exchange(next_check_, kNever) > kOwnStall;
  for (Connection* connection : connections_) check_by(connection->check(now, stalled));
}

void Switchboard::queue_shrank(size_t from, size_t to) {
  if (from >= kLongQueue && to < from) another_turn_ = true;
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
  if (now >= next_check_) check_all(now);
  deal(now);
  flushing_.clear();
  flushing_.swap(unflushed_);
  for (const std::weak_ptr<Connection>& weak : flushing_) {
    if (const std::shared_ptr<Connection> connection = weak.lock()) connection->flush(now);
  }
}

Instant Switchboard::deadline() const {
  return another_turn_ || !unflushed_.empty() ? Instant() : std::min(next_check_, next_deal_);
}

}  // namespace understudy::link
