#include "link/transport/wire.h"

#include <sys/socket.h>

namespace understudy::link {
namespace {

constexpr size_t kBytesPerSend = 128 * kKiB;
constexpr int kSendsPerTurn = 4;
constexpr size_t kMostSpares = 2;
// About as long as the other thread needs for one piece, and less than sleeping would cost.
constexpr int kLockAttempts = 1000;

}  // namespace

Wire::Wire(Fd socket, std::function<void()> progressed)
    : socket_(std::move(socket)), progressed_(std::move(progressed)) {}

// OpenSSL does not let one thread read a session while another writes it.
std::unique_lock<std::mutex> Wire::lock_tls() {
  std::unique_lock lock(tls_mutex_, std::defer_lock);
  for (int i = 0; i < kLockAttempts; ++i) {
    if (lock.try_lock()) return lock;
    __builtin_ia32_pause();
  }
  lock.lock();
  return lock;
}

void Wire::decrypt(ByteView received, Bytes& into) {
  const std::unique_lock lock = lock_tls();
  tls_->decrypt(received, into);
}

void Wire::queue(Pieces& frames) {
  Bytes& plain = flat_;
  frames.for_each([&](ByteView piece) { append(plain, piece); });
  frames.clear();
  if (plain.empty()) return;
  queued_bytes_ += plain.size();
  const std::lock_guard lock(queue_mutex_);
  if (!queue_.empty() && queue_.back().size() + plain.size() <= kBytesPerSend) {
    append(queue_.back(), plain);
    return plain.clear();
  }
  queue_.push_back(std::exchange(plain, {}));
  if (spares_.empty()) return;
  plain = std::move(spares_.back());
  spares_.pop_back();
}

Wire::Outcome Wire::write(WriterPool* writers) {
  {
    const std::lock_guard lock(queue_mutex_);
    if (with_writer_) return Outcome::kSettled;
    if (std::exchange(writer_was_blocked_, false)) return Outcome::kBlocked;
    with_writer_ = writers != nullptr;
  }
  if (writers == nullptr) return write_some();
  writers->submit({[self = shared_from_this()] { return self->take_writers_turn(); }});
  return Outcome::kSettled;
}

bool Wire::take_writers_turn() {
  const Outcome outcome = write_some();
  std::unique_lock lock(queue_mutex_);
  writer_was_blocked_ = outcome == Outcome::kBlocked;
  const bool again = !writer_was_blocked_ && queued_bytes_ > 0;
  with_writer_ = again;
  lock.unlock();
  progressed_();
  return again;
}

Wire::Outcome Wire::write_some() {
  for (int i = 0; i < kSendsPerTurn; ++i) {
    if (encrypted_.empty() && !encrypt_next()) return Outcome::kSettled;
    if (!send_encrypted()) return Outcome::kBlocked;
    if (queued_bytes_ == 0) return Outcome::kSettled;
  }
  return Outcome::kMore;
}

// Returns whether there is something to send, which may be the handshake's.
bool Wire::encrypt_next() {
  if (plain_taken_ == plain_.size()) {
    const std::lock_guard lock(queue_mutex_);
    plain_.clear();
    plain_taken_ = 0;
    if (plain_.capacity() > 4 * kMiB) plain_ = Bytes();
    if (!queue_.empty()) {
      if (spares_.size() < kMostSpares) spares_.push_back(std::move(plain_));
      plain_ = std::move(queue_.front());
      queue_.pop_front();
    }
  }
  encrypted_worth_ = std::min(plain_.size() - plain_taken_, kBytesPerSend);
  const std::unique_lock lock = lock_tls();
  if (encrypted_worth_ > 0 &&
      !tls_->encrypt(ByteView(plain_).subspan(plain_taken_, encrypted_worth_))) {
    shutdown(fd(), SHUT_RDWR);
    queued_bytes_ -= encrypted_worth_;
    plain_taken_ += std::exchange(encrypted_worth_, 0);
  }
  plain_taken_ += encrypted_worth_;
  encrypted_.swap(tls_->output());
  return !encrypted_.empty();
}

// Returns whether the kernel took all of it.
bool Wire::send_encrypted() {
  const ssize_t count = send(fd(), encrypted_.data(), encrypted_.size(), MSG_NOSIGNAL);
  if (count < 0) {
    // A dead socket is found by reading it, so that the peer's last words are not lost.
    if (errno != EAGAIN && errno != EINTR) shutdown(fd(), SHUT_RDWR);
    return false;
  }
  encrypted_.erase(encrypted_.begin(), encrypted_.begin() + count);
  if (encrypted_.empty()) queued_bytes_ -= std::exchange(encrypted_worth_, 0);
  return encrypted_.empty();
}

}  // namespace understudy::link
