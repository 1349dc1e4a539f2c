#include "link/transport/caller.h"

#include "base/report.h"
#include "link/transport/socket.h"

namespace understudy::link {
namespace {

constexpr Duration kConnectPatience = 200ms;
constexpr Duration kMostConnectPatience = 600ms;
// A frozen machine's kernel takes a call. If it then reboots, nothing tells the caller.
constexpr Duration kHandshakePatience = 1s;
constexpr Duration kRetrySoon = 80ms;
constexpr Duration kRetryAfterRefusal = 1s;

}  // namespace

Caller::Caller(Switchboard& board, Endpoint address, Hello hello,
               std::function<void(Wire::Handle wire)> through)
    : board_(board),
      address_(address),
      hello_(std::move(hello)),
      through_(std::move(through)),
      redial_(board, [this](Instant now) { connect(now); }),
      connector_(board, address,
                 {.connected = [this](Fd socket) { shake_hands(std::move(socket)); },
                  .failed = [this](const std::string& reason) { retry(reason, kRetrySoon); },
                  .timed_out = [this] { retry("it does not answer", 0s); }}) {
  redial_.set_for_next_flush();
}

// A link that lasted is redialled at once. One that did not must not become a busy loop.
void Caller::call_again(const std::string& reason) {
  retry(reason, through_at_ + kRetrySoon - Clock::now());
}

void Caller::connect(Instant now) {
  const Duration patience =
      is_unhurried(hello_.purpose)
          ? kUnhurriedPatience
          : std::clamp(2 * round_trip_, kConnectPatience, kMostConnectPatience);
  if (!connector_.start(now, patience)) retry(std::strerror(errno), kRetrySoon);
}

void Caller::shake_hands(Fd socket) {
  redial_.cancel();
  round_trip_ = round_trip_of(socket.get());
  const Keys& keys = board_.keys();
  const Key& newest_untried = keys[keys.size() - 1 - keys_refused_ % keys.size()];
  handshake_.emplace(
      board_, std::move(socket), newest_untried, hello_,
      is_unhurried(hello_.purpose) ? kUnhurriedPatience : kHandshakePatience,
      Handshake::Ends{[this](const Hello&, Wire::Handle wire) { succeed(std::move(wire)); },
                      [this](const Handshake::Failure& failure) { fail(failure); }});
}

void Caller::succeed(Wire::Handle wire) {
  handshake_.reset();
  through_at_ = Clock::now();
  keys_refused_ = 0;
  failure_.clear();
  complaint_.clear();
  const std::function<void(Wire::Handle)> through = through_;
  through(std::move(wire));
}

void Caller::fail(const Handshake::Failure& failure) {
  handshake_.reset();
  switch (failure.kind) {
    case Handshake::Failure::Kind::kSilence:
      return retry(failure.reason, 0s);
    case Handshake::Failure::Kind::kAccident:
      return retry(failure.reason, kRetrySoon);
    case Handshake::Failure::Kind::kRefusal:
      return refuse(failure.reason);
    case Handshake::Failure::Kind::kWrongKey:
      if (++keys_refused_ % board_.keys().size() != 0) return redial_.set_for_next_flush();
      return refuse(failure.reason + ": copy one key file to every node");
  }
}

// Of the two links to one node, the control link speaks for both.
void Caller::refuse(const std::string& reason) {
  if (std::exchange(complaint_, reason) != reason && is_control(hello_.purpose)) {
    report_error("cannot link to \"{}\" at {}: {}", hello_.receiver, format_endpoint(address_),
                 reason);
  }
  retry(reason, kRetryAfterRefusal);
}

void Caller::retry(const std::string& reason, Duration after) {
  failure_ = reason;
  after > 0s ? redial_.set(Clock::now() + after) : redial_.set_for_next_flush();
}

}  // namespace understudy::link
