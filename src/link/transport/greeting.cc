#include "link/transport/greeting.h"

namespace understudy::link {
namespace {

constexpr size_t kMostBytes = 8 * kKiB;

bool has_two_sessions(const Hello& hello) {
  return hello.version >= kOldestProtocolVersion && carries_bulk(hello.purpose);
}

}  // namespace

Greeting::Greeting(const Key& key, Hello hello)
    : dials_(true),
      hello_(std::move(hello)),
      first_(std::make_shared<Tls>(Tls::Role::kDialer, Keys{key})) {}

Greeting::Greeting(Keys keys)
    : dials_(false), first_(std::make_shared<Tls>(Tls::Role::kListener, std::move(keys))) {}

Sessions Greeting::sessions() const {
  INVARIANT(done_);
  if (!second_) return {first_, first_};
  return dials_ ? Sessions{first_, second_} : Sessions{second_, first_};
}

template <class... Parts>
void Greeting::say(ByteView rest, const Parts&... parts) {
  FrameWriter writer;
  writer.write(rest, {}, parts...);
  if (!first_->encrypt(writer.frames().joined())) throw TlsError("the session has failed");
}

// The ends speak in turn, so nothing is left over when it is done.
void Greeting::hear(ByteView wire) {
  heard_bytes_ += wire.size();
  if (heard_bytes_ > kMostBytes) throw TlsError("it is not an Understudy node");
  if (!first_->established()) {
    first_->shake_hands(wire);
    if (!first_->established()) return;
    if (dials_) introduce_ourselves();
  }
  while (const size_t count = first_->decrypt(wire, frames_.room())) {
    frames_.filled(count);
    while (const std::optional<Message> message = frames_.next()) {
      // A dialer that is too old may go on, and must still hear why it is refused.
      if (done_) return;
      dials_ ? hear_listener(*message) : hear_dialer(*message);
    }
  }
}

void Greeting::introduce_ourselves() {
  say({}, *hello_);
  done_ = !has_two_sessions(*hello_);
  if (done_) return;
  second_ = std::make_shared<Tls>(Tls::Role::kDialer, Keys{first_->key()});
  say(std::exchange(second_->output(), {}));
}

void Greeting::hear_listener(ByteView message) {
  Reader reader(message);
  if (const auto refusal = reader.read<std::string>(); !refusal.empty()) throw Refused(refusal);
  finish_second_session(reader.rest());
  say(std::exchange(second_->output(), {}));
}

void Greeting::hear_dialer(ByteView message) {
  if (!hello_) {
    hello_ = decode<Hello>(message);
    done_ = !has_two_sessions(*hello_);
  } else if (!second_) {
    second_ = std::make_shared<Tls>(Tls::Role::kListener, Keys{first_->key()});
    second_->shake_hands(message);
    say(std::exchange(second_->output(), {}), std::string());
  } else {
    finish_second_session(message);
  }
}

void Greeting::finish_second_session(ByteView handshake) {
  second_->shake_hands(handshake);
  if (!second_->established()) throw DecodeError("a handshake is cut short");
  done_ = true;
}

}  // namespace understudy::link
