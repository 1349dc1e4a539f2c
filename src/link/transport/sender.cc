#include "link/transport/sender.h"

#include <sys/socket.h>

namespace understudy::link {
namespace {

// Small enough that the records are still in the core's cache when the kernel copies them.
constexpr size_t kBytesPerSend = 128 * kKiB;
constexpr size_t kBytesPerLaneTurn = 1 * kMiB;
// A shorter run is cheaper to copy than to give a record of its own.
constexpr size_t kWorthARecord = 8 * kKiB;
// A batch that was longer may have grown a buffer that is too large to keep.
constexpr size_t kMostBytesOfASpare = 1 * kMiB;

}  // namespace

Sender::Sender(std::shared_ptr<const Fd> socket, std::shared_ptr<Tls> tls, EventLoop& loop)
    : socket_(std::move(socket)), loop_(&loop), tls_(std::move(tls)) {}

bool Sender::queue(Pieces& frames, bool awaited) {
  const std::lock_guard lock(mutex_);
  queued_bytes_ += frames.size();
  if (awaited) wake_at_bytes_ = queued_bytes_ / 2;
  if (!queue_.empty() && queue_.back().size() + frames.size() <= Tls::kRecordSize) {
    queue_.back().add(frames);
    frames.clear();
  } else if (!frames.empty()) {
    queue_.push_back(std::exchange(frames, std::exchange(spare_, {})));
  }
  return lent_;
}

void Sender::mark_lent() {
  const std::lock_guard lock(mutex_);
  INVARIANT(!std::exchange(lent_, true));
}

bool Sender::close() {
  const std::lock_guard lock(mutex_);
  loop_ = nullptr;
  return lent_;
}

bool Sender::take_turn() {
  for (size_t done = 0; done < kBytesPerLaneTurn; done += kBytesPerSend) {
    const Outcome outcome = send_some(kBytesPerSend);
    const std::lock_guard lock(mutex_);
    wake_if_awaited();
    if (loop_ == nullptr || outcome == Outcome::kDead || queued_bytes_ == 0) return lent_ = false;
    if (outcome == Outcome::kFull) break;
  }
  return true;
}

void Sender::wake_if_awaited() {
  if (!wake_at_bytes_ || queued_bytes_ > *wake_at_bytes_ || loop_ == nullptr) return;
  loop_->wake();
  wake_at_bytes_.reset();
  if (queued_bytes_ >= kLongQueue) wake_at_bytes_ = queued_bytes_ / 2;
}

Sender::Outcome Sender::send_some(size_t most_bytes) {
  for (size_t done = 0; queued_bytes_ > 0; done += kBytesPerSend) {
    if (done >= most_bytes) return Outcome::kMore;
    if (encrypted_worth_ == 0 && !encrypt_some()) return die();
    if (const Outcome outcome = send_encrypted(); outcome != Outcome::kEmpty) return outcome;
  }
  return Outcome::kEmpty;
}

bool Sender::take_batch() {
  {
    const std::lock_guard lock(mutex_);
    if (queue_.empty()) return false;
    spare_ = std::exchange(batch_, std::move(queue_.front()));
    queue_.pop_front();
  }
  batch_.for_each([this](ByteView run) { runs_.push_back(run); });
  std::ranges::reverse(runs_);
  return true;
}

bool Sender::encrypt_some() {
  while (encrypted_worth_ < kBytesPerSend && (!runs_.empty() || take_batch())) {
    ByteView& run = runs_.back();
    ByteView part;
    if (run.size() >= kWorthARecord) {
      // A tail that is shorter than a record does not wait for a call of its own.
      const size_t room = kBytesPerSend - encrypted_worth_ / Tls::kRecordSize * Tls::kRecordSize;
      part = run.size() < room + Tls::kRecordSize ? run : run.first(room);
      if (!encrypt_gathered() || !tls_->encrypt(part)) return false;
    } else {
      part = run.first(std::min(run.size(), Tls::kRecordSize - gathered_.size()));
      append(gathered_, part);
      if (gathered_.size() == Tls::kRecordSize && !encrypt_gathered()) return false;
    }
    encrypted_worth_ += part.size();
    run = run.subspan(part.size());
    if (run.empty()) runs_.pop_back();
    if (!runs_.empty()) continue;
    if (batch_.size() > kMostBytesOfASpare) batch_ = {};
    batch_.clear();
  }
  return encrypt_gathered();
}

bool Sender::encrypt_gathered() {
  const bool succeeded = gathered_.empty() || tls_->encrypt(gathered_);
  gathered_.clear();
  return succeeded;
}

Sender::Outcome Sender::send_encrypted() {
  Bytes& records = tls_->output();
  const ssize_t count =
      send(socket_->get(), records.data() + sent_, records.size() - sent_, MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN && errno != EINTR) return die();
  sent_ += std::max<ssize_t>(count, 0);
  socket_is_full_ = sent_ < records.size();
  if (sent_ < records.size()) return Outcome::kFull;
  records.clear();
  sent_ = 0;
  queued_bytes_ -= std::exchange(encrypted_worth_, 0);
  return Outcome::kEmpty;
}

// A dead socket is found by reading it, so that the peer's last words are not lost.
Sender::Outcome Sender::die() {
  shutdown(socket_->get(), SHUT_RDWR);
  return Outcome::kDead;
}

}  // namespace understudy::link
