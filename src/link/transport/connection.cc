#include "link/transport/connection.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/report.h"
#include "link/transport/socket.h"

namespace understudy::link {
namespace {

constexpr size_t kWorthAWriter = 48 * kKiB;
constexpr size_t kMostHandshakeBytes = 8 * kKiB;
constexpr int kPingsPerPatience = 4;
// Of TLS 1.3.
constexpr size_t kRecordSize = 16 * kKiB;
constexpr size_t kRecordOverhead = 22;

constexpr Duration kUnhurriedPatience = 60s;
// A frozen machine's kernel takes a call. If it then reboots, nothing tells the caller.
constexpr Duration kDialersHandshakePatience = 1s;
constexpr Duration kListenersHandshakePatience = 3s;
// The kernel waits a second to resend a SYN, so a new socket gets through a healed path sooner.
constexpr Duration kConnectPatience = 200ms;
constexpr Duration kMostConnectPatience = 600ms;
// One socket that has run out of patience is kept beside the new ones, in case the path is long.
constexpr Duration kStragglerLife = 10s;
constexpr Duration kRetrySoon = 80ms;
constexpr Duration kRetryAfterRefusal = 1s;

class Refused : public Error {
 public:
  using Error::Error;
};

// The far end of these may be a blocking Client, which is silent while it works.
bool is_unhurried(Purpose purpose) {
  return purpose == Purpose::kAdmin || purpose == Purpose::kTransfer;
}

bool is_control(Purpose purpose) {
  return purpose == Purpose::kPeerControl || purpose == Purpose::kGatewayControl;
}

}  // namespace

Connection::Connection(Switchboard& board, Endpoint peer)
    : board_(board), peer_(peer), handlers_(std::make_shared<Handlers>()) {
  board_.add(*this);
}

Connection::~Connection() {
  close();
  forget_straggler();
  board_.remove(*this);
}

std::shared_ptr<Connection> Connection::dial(Switchboard& board, Endpoint address, Hello hello) {
  auto connection = std::make_shared<Connection>(board, address);
  connection->hello_ = std::move(hello);
  connection->dials_ = true;
  connection->redial_at_ = Instant();
  connection->want_flush();
  return connection;
}

std::shared_ptr<Connection> Connection::answer(Switchboard& board, Fd socket, Endpoint caller,
                                               Reception reception) {
  auto connection = std::make_shared<Connection>(board, caller);
  connection->reception_ = std::move(reception);
  connection->attach(std::move(socket), Phase::kSecuring);
  connection->round_trip_ = round_trip_of(connection->wire_->fd());
  connection->wire_->secure(Tls::Role::kListener, board.keys());
  return connection;
}

void Connection::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void Connection::end_message() {
  if (queued_bytes() > 2 * kMaxMessageSize) drop("it does not read what it is sent");
  if (!blocked_) want_flush();
}

size_t Connection::queued_bytes() const {
  return outgoing_.size() + (wire_ ? wire_->queued_bytes() : 0);
}

size_t Connection::window_room() const {
  const size_t room = blocked_ ? 0 : room_in_window(wire_->fd());
  const size_t taken = queued_bytes() + kRecordOverhead * (1 + room / kRecordSize);
  return room > taken ? room - taken : 0;
}

void Connection::pause_reading(bool paused) {
  if (std::exchange(paused_, paused) == paused || phase_ != Phase::kUp) return;
  heard_ = Clock::now();
  update_interest();
}

void Connection::drop(const std::string& reason) {
  if (phase_ == Phase::kClosed || dropped_) return;
  dropped_ = reason;
  want_flush();
}

void Connection::release() {
  released_ = true;
  set_handlers({});
  if (admitting_) return;
  if (up()) write();
  close();
  forget_straggler();
}

void Connection::keys_changed() {
  const Keys& keys = board_.keys();
  if (phase_ == Phase::kClosed) return;
  if (phase_ != Phase::kUp || std::find(keys.begin(), keys.end(), wire_->key()) == keys.end()) {
    drop("the cluster's key changed");
  }
}

Duration Connection::ping_interval() const {
  return (is_unhurried(hello_.purpose) ? kUnhurriedPatience
          : is_control(hello_.purpose) ? 1s
                                       : 2s) /
         kPingsPerPatience;
}

Duration Connection::patience() const {
  if (phase_ == Phase::kUp) return kPingsPerPatience * ping_interval() + 2 * round_trip_;
  if (is_unhurried(hello_.purpose) && dials_) return kUnhurriedPatience;
  if (in_handshake()) {
    return (dials_ ? kDialersHandshakePatience : kListenersHandshakePatience) + 2 * round_trip_;
  }
  return std::clamp(2 * round_trip_, kConnectPatience, kMostConnectPatience);
}

Instant Connection::check(Instant now, bool we_stalled) {
  if (phase_ == Phase::kClosed) {
    if (now < redial_at_) return redial_at_;
    want_flush();
    return kNever;
  }
  if (we_stalled || (paused_ && phase_ == Phase::kUp)) heard_ = now;
  const Duration limit = patience();
  if (now >= heard_ + limit) {
    if (phase_ == Phase::kConnecting) keep_as_straggler(now);
    drop(phase_ == Phase::kUp ? "it fell silent" : "it does not answer");
  }
  if (!up()) return heard_ + limit;
  const Duration interval = ping_interval();
  if (now >= spoke_ + interval) {
    spoke_ = now;
    // The link between two backups must fill at once at a takeover, and is free to replace now.
    const bool idle = !std::exchange(delivered_, false) && queued_bytes() == 0;
    if (idle && hello_.purpose == Purpose::kPeerData && has_left_slow_start(wire_->fd())) {
      drop("it lost a packet while idle");
    }
    if (queued_bytes() == 0) outgoing_.ping();
    want_flush();
  }
  return std::min(heard_ + limit, spoke_ + interval);
}

// Turns a failure of the step into the end of this connection. Handlers' own errors pass through.
template <class Step>
void Connection::guarded(Step step) {
  try {
    step();
  } catch (const WrongKey&) {
    fail_for_key();
  } catch (const Refused& error) {
    complain(error.what());
    fail(error.what(), kRetryAfterRefusal);
  } catch (const TlsError& error) {
    if (phase_ != Phase::kUp) complain(error.what());
    fail(error.what(), kRetryAfterRefusal);
  } catch (const DecodeError& error) {
    fail(fmt::format("it sent a malformed message: {}", error.what()), kRetrySoon);
  }
}

void Connection::flush(Instant now) {
  flush_wanted_ = false;
  if (dropped_) fail(std::string(*dropped_), 0s);
  if (phase_ == Phase::kClosed && now >= redial_at_ && !released_) connect();
  if (phase_ >= Phase::kSecuring) write();
}

void Connection::attach(Fd socket, Phase phase) {
  interest_ = phase == Phase::kConnecting ? EPOLLOUT : EPOLLIN;
  board_.loop().watch(socket.get(), interest_, [this](uint32_t events) { on_ready(events); });
  wire_ =
      std::make_shared<Wire>(std::move(socket), [&loop = board_.loop(), weak = weak_from_this()] {
        loop.post([weak] {
          if (const std::shared_ptr<Connection> connection = weak.lock()) connection->want_flush();
        });
      });
  incoming_ = {};
  handshake_bytes_ = 0;
  enter(phase);
}

void Connection::enter(Phase phase) {
  phase_ = phase;
  heard_ = spoke_ = Clock::now();
  board_.check_by(heard_ + (phase == Phase::kUp ? ping_interval() : patience()));
}

void Connection::connect() {
  redial_at_ = kNever;
  if (Fd socket = start_connecting(peer_)) {
    attach(std::move(socket), Phase::kConnecting);
  } else {
    fail(std::strerror(errno), kRetrySoon);
  }
}

void Connection::keep_as_straggler(Instant now) {
  if (straggler_ && now < straggler_since_ + kStragglerLife) return;
  forget_straggler();
  straggler_.reset(fcntl(wire_->fd(), F_DUPFD_CLOEXEC, 0));
  if (!straggler_) return;
  straggler_since_ = now;
  board_.loop().watch(straggler_.get(), EPOLLOUT, [this](uint32_t) { hear_straggler(); });
}

void Connection::hear_straggler() {
  Fd socket = forget_straggler();
  if (error_of(socket.get()) != 0) return;
  close();
  redial_at_ = kNever;
  attach(std::move(socket), Phase::kConnecting);
}

Fd Connection::forget_straggler() {
  if (straggler_) board_.loop().forget(straggler_.get());
  return std::exchange(straggler_, {});
}

void Connection::finish_connecting() {
  if (const int error = error_of(wire_->fd()); error != 0) {
    return fail(error == ECONNREFUSED ? "nothing listens there" : std::strerror(error), kRetrySoon);
  }
  forget_straggler();
  round_trip_ = round_trip_of(wire_->fd());
  const Keys& keys = board_.keys();
  const Key& newest_untried = keys[keys.size() - 1 - keys_refused_ % keys.size()];
  wire_->secure(Tls::Role::kDialer, {newest_untried});
  enter(Phase::kSecuring);
  write();
}

void Connection::on_ready(uint32_t events) {
  const std::shared_ptr<Connection> kept_alive = shared_from_this();
  if (dropped_) return;
  guarded([&] {
    if (phase_ == Phase::kConnecting) return finish_connecting();
    if ((events & EPOLLOUT) != 0) want_flush();
    if ((events & ~EPOLLOUT) != 0) read();
  });
}

void Connection::read() {
  const MutableBytes buffer = board_.wire_buffer();
  const size_t most = phase_ == Phase::kSecuring ? kMostHandshakeBytes : buffer.size();
  const ssize_t count = recv(wire_->fd(), buffer.data(), most, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count <= 0) return fail(count == 0 ? "it hung up" : std::strerror(errno), kRetrySoon);
  if (phase_ == Phase::kUp) heard_ = Clock::now();

  Bytes plain;
  wire_->decrypt(buffer.first(count), plain);
  if (phase_ == Phase::kSecuring) {
    want_flush();
    handshake_bytes_ += count;
    if (!wire_->established()) {
      if (handshake_bytes_ > kMostHandshakeBytes) throw TlsError("it is not an Understudy node");
      return;
    }
    enter(Phase::kGreeting);
    if (dials_) {
      outgoing_.write({}, {}, hello_);
      end_message();
    }
  }
  for (ByteView rest = plain; phase_ != Phase::kClosed && !dropped_;) {
    if (const std::optional<Message> message = incoming_.next()) {
      deliver(*message);
    } else if (rest.empty()) {
      break;
    } else {
      rest = incoming_.fill_from(rest);
    }
  }
}

void Connection::deliver(const Message& message) {
  if (phase_ == Phase::kUp) {
    delivered_ = true;
    const std::shared_ptr<const Handlers> handlers = handlers_;
    if (handlers->message) handlers->message(message);
  } else if (dials_) {
    hear_verdict(decode<std::string>(message));
  } else {
    admit(decode<Hello>(message));
  }
}

void Connection::admit(const Hello& hello) {
  const auto say = [this](const std::string& verdict) {
    outgoing_ = {};
    outgoing_.write({}, {}, verdict);
    end_message();
  };
  hello_ = hello;
  enter(Phase::kUp);
  say("");
  admitting_ = true;
  try {
    std::exchange(reception_, {}).admit(hello, Link(shared_from_this()));
  } catch (const Error& refusal) {
    say(refusal.what());
    released_ = true;
  }
  admitting_ = false;
  if (released_) release();
}

void Connection::hear_verdict(const std::string& refusal) {
  if (!refusal.empty()) throw Refused("it refuses: {}", refusal);
  enter(Phase::kUp);
  up_since_ = heard_;
  update_interest();
  keys_refused_ = 0;
  failure_.clear();
  complaint_.clear();
  const std::shared_ptr<const Handlers> handlers = handlers_;
  if (handlers->up) handlers->up();
}

void Connection::write() {
  if (outgoing_.size() > 0) spoke_ = Clock::now();
  wire_->queue(outgoing_.frames());
  const size_t before = wire_->queued_bytes();
  const Wire::Outcome outcome = wire_->write(before >= kWorthAWriter ? board_.writers() : nullptr);
  blocked_ = outcome == Wire::Outcome::kBlocked;
  if (outcome == Wire::Outcome::kMore) want_flush();
  board_.queue_shrank(before, wire_->queued_bytes());
  update_interest();
}

void Connection::update_interest() {
  uint32_t wanted = paused_ && phase_ == Phase::kUp ? EPOLLRDHUP : EPOLLIN;
  if (blocked_) wanted |= EPOLLOUT;
  if (std::exchange(interest_, wanted) != wanted) board_.loop().change(wire_->fd(), wanted);
}

void Connection::want_flush() {
  if (!std::exchange(flush_wanted_, true)) board_.flush_later(weak_from_this());
}

// Keeps `incoming_`, which a running handler may still be reading.
void Connection::close() {
  if (wire_) board_.loop().forget(wire_->fd());
  wire_.reset();
  outgoing_ = {};
  phase_ = Phase::kClosed;
  blocked_ = false;
  dropped_.reset();
}

void Connection::fail(const std::string& reason, Duration retry_after) {
  const bool was_up = phase_ == Phase::kUp;
  close();
  failure_ = reason;
  if (dials_ && !released_) {
    const Instant now = Clock::now();
    // A link that lasted is redialled at once. One that did not must not become a busy loop.
    redial_at_ = was_up ? up_since_ + kRetrySoon : now + retry_after;
    // A check that is asked for in the past would be late, and so pass for a stall of our own.
    if (redial_at_ > now) {
      board_.check_by(redial_at_);
    } else {
      redial_at_ = Instant();
      want_flush();
    }
  }
  const std::shared_ptr<const Handlers> handlers = handlers_;
  if (was_up && handlers->down) handlers->down(reason);
}

void Connection::fail_for_key() {
  wire_->write(nullptr);
  if (reception_.wrong_key) reception_.wrong_key(peer_.address);
  if (dials_ && ++keys_refused_ % board_.keys().size() != 0) return fail(std::string(failure_), 0s);
  const std::string reason = "it holds a different cluster key: copy one key file to every node";
  complain(reason);
  fail(reason, kRetryAfterRefusal);
}

// Of the two links to one node, the control link speaks for both.
void Connection::complain(const std::string& reason) {
  if (std::exchange(complaint_, reason) == reason || !dials_ || !is_control(hello_.purpose)) return;
  report_error("cannot link to \"{}\" at {}: {}", hello_.receiver, format_endpoint(peer_), reason);
}

}  // namespace understudy::link
