#include "link/transport/handshake.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "link/transport/socket.h"

namespace understudy::link {

using Kind = Handshake::Failure::Kind;

Handshake::Handshake(Switchboard& board, Fd socket, const Key& key, Hello hello, Duration patience,
                     Ends ends)
    : Handshake(board, std::move(socket), Greeting(key, std::move(hello)), patience,
                std::move(ends)) {
  write();
}

Handshake::Handshake(Switchboard& board, Fd socket, Duration patience, Ends ends)
    : Handshake(board, std::move(socket), Greeting(board.admitted_keys()), patience,
                std::move(ends)) {}

Handshake::Handshake(Switchboard& board, Fd socket, Greeting greeting, Duration patience, Ends ends)
    : board_(board),
      socket_(std::move(socket)),
      greeting_(std::move(greeting)),
      patience_(patience + 2 * round_trip_of(socket_.get())),
      alarm_(board, [this](Instant now) { check(now); }),
      ends_(std::move(ends)) {
  board_.loop().watch(socket_.get(), EPOLLIN, [this](uint32_t) { read(); });
  alarm_.set(spoke_at_ + patience_);
}

Handshake::~Handshake() {
  if (socket_) board_.loop().forget(socket_.get());
}

void Handshake::read() {
  const MutableBytes scratch = board_.scratch();
  const ssize_t count = recv(socket_.get(), scratch.data(), scratch.size(), 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count <= 0) return fail({Kind::kAccident, why_reading_failed(count)});
  const std::optional<Failure> failure = greet(scratch.first(count));
  write();
  if (failure) return fail(*failure);
  if (!greeting_.done()) return;
  board_.loop().forget(socket_.get());
  wire_ = Wire::open(board_, std::exchange(socket_, {}), greeting_.sessions());
  wire_->set_owner(*this);
  if (!greeting_.dials()) succeed();
}

std::optional<Handshake::Failure> Handshake::greet(ByteView heard) {
  try {
    greeting_.hear(heard);
    return std::nullopt;
  } catch (const WrongKey& error) {
    return Failure{Kind::kWrongKey, error.what()};
  } catch (const DecodeError& error) {
    return Failure{Kind::kAccident, describe_malformed(error)};
  } catch (const Error& error) {
    return Failure{Kind::kRefusal, error.what()};
  }
}

// So little always fits, unless the socket has failed. Reading then finds that.
void Handshake::write() {
  const Bytes output = std::exchange(greeting_.output(), {});
  if (output.empty()) return;
  spoke_at_ = Clock::now();
  if (send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL) != std::ssize(output)) {
    shutdown(socket_.get(), SHUT_RDWR);
  }
}

void Handshake::check(Instant now) {
  const Instant limit = std::max(spoke_at_, board_.stalled_until()) + patience_;
  if (now < limit) return alarm_.set(limit);
  fail({Kind::kSilence, "it does not answer"});
}

void Handshake::hear(const Message& message) {
  Reader verdict(message);
  const auto refusal = verdict.read<std::string>();
  if (!refusal.empty()) return fail({Kind::kRefusal, Refused(refusal).what()});
  const Hello& hello = greeting_.hello();
  const uint32_t version = verdict.empty() ? hello.version : decode<uint32_t>(verdict.rest());
  if (version > hello.version) throw DecodeError("it chose a protocol that was not offered");
  if (!can_speak(version, hello.purpose)) {
    return fail({Kind::kRefusal,
                 fmt::format("it speaks protocol {}, and this node none before {}: upgrade it",
                             version, kOldestProtocolVersion)});
  }
  wire_->frames().set_version(version);
  succeed();
}

void Handshake::wire_ended(const std::string& reason) {
  fail({Kind::kAccident, reason});
}

void Handshake::succeed() {
  if (!board_.has_key(wire_->key())) return fail({Kind::kAccident, "the cluster's key changed"});
  const Hello hello = greeting_.hello();
  std::exchange(ends_, {}).succeeded(hello, std::move(wire_));
}

void Handshake::fail(const Failure& failure) {
  std::exchange(ends_, {}).failed(failure);
}

}  // namespace understudy::link
