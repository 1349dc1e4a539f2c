#include "link/transport/connection.h"

#include "base/idle_tick.h"
#include "link/transport/socket.h"

namespace understudy::link {
namespace {

// At rest, pings only keep a path open: it is the control links' messages that are missed.
constexpr Duration kRestBetweenPings = 5s;

// One silent connection to a gateway may be all that is wrong, and clients must resume within 1.5
// s. A primary can do without its link to one backup.
Duration patience_for(Purpose purpose) {
  return is_unhurried(purpose) ? kUnhurriedPatience : purpose == Purpose::kPeerData ? 2s : 1s;
}

// Data links are many, and mostly idle.
Duration ping_interval_for(Purpose purpose) {
  return is_unhurried(purpose) || is_control(purpose) ? patience_for(purpose) / 4 : 500ms;
}

}  // namespace

Connection::Connection(Switchboard& board, Endpoint peer, Purpose purpose)
    : board_(board),
      peer_(peer),
      purpose_(purpose),
      handlers_(std::make_shared<Handlers>()),
      alarm_(board, [this](Instant now) { check(now); }) {
  board_.add(*this);
}

Connection::~Connection() {
  if (wire_) wire_->say_last_words();
  board_.remove(*this);
}

std::shared_ptr<Connection> Connection::dial(Switchboard& board, Endpoint address, Hello hello) {
  auto connection = std::make_shared<Connection>(board, address, hello.purpose);
  connection->caller_.emplace(board, address, std::move(hello),
                              [&self = *connection](Wire::Handle wire) {
                                self.attach(std::move(wire));
                                const std::shared_ptr<const Handlers> handlers = self.handlers_;
                                if (handlers->up) handlers->up();
                              });
  return connection;
}

void Connection::answer(Switchboard& board, Endpoint caller, const Hello& hello,
                        uint32_t newest_version, Wire::Handle wire,
                        const Listener::Accept& accept) {
  const auto connection = std::make_shared<Connection>(board, caller, hello.purpose);
  const auto say = [&](const auto&... verdict) {
    if (!connection->wire_) return;
    connection->wire_->frames().frames().clear();
    connection->wire_->frames().write({}, {}, verdict...);
    connection->wire_->queued();
  };
  wire->frames().set_version(std::min(hello.version, newest_version));
  connection->attach(std::move(wire));
  newest_version < hello.version ? say(std::string(), newest_version) : say(std::string());
  try {
    accept(hello, Link(connection));
  } catch (const Error& refusal) {
    say(std::string(refusal.what()));
  }
}

void Connection::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void Connection::attach(Wire::Handle wire) {
  wire_ = std::move(wire);
  version_ = wire_->frames().version();
  is_mirrors_ = std::ranges::count(board_.keys(), wire_->key()) == 0;
  wire_->set_owner(*this);
  wire_->pause_reading(paused_);
  patience_ = patience_for(purpose_) + 2 * round_trip_of(wire_->fd());
  listening_since_ = pinged_at_ = Clock::now();
  alarm_.set(pinged_at_ + ping_interval_for(purpose_));
}

void Connection::pause_reading(bool paused) {
  if (std::exchange(paused_, paused) == paused || !wire_) return;
  listening_since_ = Clock::now();
  wire_->pause_reading(paused);
}

void Connection::set_resting(bool rests, Instant now) {
  if (rest_.set(rests, now) && !rests && wire_) alarm_.set(now);
}

void Connection::drop(const std::string& reason) {
  if (!wire_) return;
  wire_.reset();
  failure_ = reason;
  alarm_.set_for_next_flush();
}

void Connection::keys_changed() {
  if (wire_ && !board_.has_key(wire_->key())) drop("the cluster's key changed");
}

void Connection::hear(const Message& message) {
  delivered_ = true;
  const std::shared_ptr<const Handlers> handlers = handlers_;
  if (handlers->message) handlers->message(message.in_version(version_));
}

void Connection::wire_ended(const std::string& reason) {
  const std::string kept = failure_ = reason;
  wire_.reset();
  alarm_.cancel();
  if (caller_) caller_->call_again(kept);
  const std::shared_ptr<const Handlers> handlers = handlers_;
  if (handlers->down) handlers->down(kept);
}

void Connection::check(Instant now) {
  if (!wire_) return wire_ended(failure_);
  if (paused_) listening_since_ = now;
  const Instant heard = std::max({wire_->heard_at(), listening_since_, board_.stalled_until()});
  const Instant limit = heard + rest_.excuse(heard, kRestBetweenPings) + patience_;
  if (now >= limit) return wire_ended("it fell silent");

  const Duration interval = rest_.is_on() ? kRestBetweenPings : ping_interval_for(purpose_);
  // Just before a tick, since an alarm is rounded up.
  const auto ping_due = [&] {
    return tick_before(std::max(wire_->spoke_at(), pinged_at_) + interval + kIdleTick / 2) - 1ns;
  };
  if (now >= ping_due()) {
    pinged_at_ = now;
    // The link between two backups must fill at once at a takeover, and is free to replace now.
    const bool idle = !std::exchange(delivered_, false) && wire_->queued_bytes() == 0;
    if (idle && purpose_ == Purpose::kPeerData && has_left_slow_start(wire_->fd())) {
      return wire_ended("it lost a packet while idle");
    }
    ping();
  }
  alarm_.set(std::min(limit, ping_due()));
}

void Connection::ping() {
  if (wire_->queued_bytes() > 0) return;
  wire_->frames().ping();
  wire_->queued();
}

}  // namespace understudy::link
