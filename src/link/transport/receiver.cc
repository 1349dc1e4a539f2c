#include "link/transport/receiver.h"

#include <sys/socket.h>

#include "link/transport/socket.h"
#include "base/probe.h"

namespace understudy::link {
namespace {

constexpr int kReadsPerLaneTurn = 4;

}  // namespace

Receiver::Receiver(std::shared_ptr<const Fd> socket, std::shared_ptr<Tls> tls, EventLoop& loop,
                   std::function<void()> collect)
    : socket_(std::move(socket)),
      collect_(std::move(collect)),
      heard_at_(Clock::now()),
      loop_(&loop),
      tls_(std::move(tls)) {}

bool Receiver::read(MutableBytes scratch, const Deliver& deliver) {
  const ssize_t count = recv(socket_->get(), scratch.data(), scratch.size(), 0);
  if (count <= 0) {
    if (count == 0 || (errno != EAGAIN && errno != EINTR)) ending_ = why_reading_failed(count);
    return false;
  }
  const Instant now = Clock::now();
  heard_at_.store(now, std::memory_order_relaxed);
  meter_.add(count, now);
  try {
    decrypt(scratch.first(count), deliver);
  } catch (const TlsError& error) {
    ending_ = error.what();
  } catch (const DecodeError& error) {
    ending_ = describe_malformed(error);
  }
  return static_cast<size_t>(count) == scratch.size();
}

void Receiver::decrypt(ByteView wire, const Deliver& deliver) {
  while (const size_t count = tls_->decrypt(wire, frames_.room())) {
    frames_.filled(count);
    while (const std::optional<Message> message = frames_.next()) {
      if (!deliver(*message)) return;
    }
  }
}

bool Receiver::take_turn() {
  thread_local Bytes scratch(kBytesPerRead);
  const Deliver keep = [this](const Message& message) {
    kept_.push_back(frames_.keep(message));
    return true;
  };
  for (int i = 0; i < kReadsPerLaneTurn; ++i) {
    const bool recalled = recalled_;
    const bool more_waits = !recalled && read(scratch, keep);
    if (!hand_over(!recalled && !ending_ && is_bulk(heard_at()))) return false;
    if (!more_waits) break;
  }
  return true;
}

// Returns whether the lane still has the receiver.
bool Receiver::hand_over(bool keep_reading) {
  const std::lock_guard lock(mutex_);
  if (loop_ == nullptr) return false;
  const bool had_news = !inbox_.messages.empty();
  for (KeptMessage& message : kept_) {
    inbox_.bytes += message.cost();
    inbox_.messages.push_back(std::move(message));
  }
  kept_.clear();
  inbox_.given_back = !keep_reading || inbox_.bytes >= kFullInbox;
  if (!had_news && (inbox_.given_back || !inbox_.messages.empty())) loop_->post(collect_);
  return !inbox_.given_back;
}

Receiver::Inbox Receiver::take_inbox() {
  const std::lock_guard lock(mutex_);
  if (const size_t most = probe::knob(probe::Knob(16)) * 1024; most != 0 && loop_ != nullptr) {
    Inbox part;
    size_t count = 0;
    for (; count < inbox_.messages.size() && part.bytes < most; ++count) part.bytes += inbox_.messages[count].cost();
    if (count < inbox_.messages.size()) {
      part.messages.assign(std::make_move_iterator(inbox_.messages.begin()), std::make_move_iterator(inbox_.messages.begin() + count));
      inbox_.messages.erase(inbox_.messages.begin(), inbox_.messages.begin() + count);
      inbox_.bytes -= part.bytes;
      loop_->post(collect_);
      return part;
    }
  }
  return std::exchange(inbox_, {});
}

void Receiver::close() {
  const std::lock_guard lock(mutex_);
  loop_ = nullptr;
}

}  // namespace understudy::link
