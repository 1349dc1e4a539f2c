#include "link/transport/wire.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace understudy::link {
namespace {

constexpr size_t kBytesSentPerTurn = 512 * kKiB;
// Even amid bulk, the loop sends less than this in about the time that it takes to wake a lane.
constexpr size_t kWorthALane = 16 * kKiB;

}  // namespace

Wire::Wire(Switchboard& board, Fd socket, const Sessions& sessions)
    : board_(board),
      socket_(std::make_shared<const Fd>(std::move(socket))),
      key_(sessions.reading->key()),
      may_lend_(sessions.reading != sessions.writing),
      interest_(EPOLLIN),
      sender_(std::make_shared<Sender>(socket_, sessions.writing, board.loop())) {}

Wire::Handle Wire::open(Switchboard& board, Fd socket, const Sessions& sessions) {
  const auto wire = std::make_shared<Wire>(board, std::move(socket), sessions);
  const auto collect = [weak = std::weak_ptr(wire)] {
    if (const std::shared_ptr<Wire> alive = weak.lock()) alive->collect();
  };
  wire->receiver_ =
      std::make_shared<Receiver>(wire->socket_, sessions.reading, board.loop(), collect);
  board.loop().watch(wire->fd(), wire->interest_,
                     [wire](uint32_t events) { wire->on_ready(events); });
  wire->while_open_ = wire;
  return Handle(wire.get());
}

void Wire::close() {
  const std::shared_ptr<Wire> last = std::move(while_open_);
  board_.loop().forget(fd());
  receiver_->close();
  if (sender_->close() || receiver_is_lent_) shutdown(fd(), SHUT_RDWR);
}

void Wire::queued() {
  if (queued_bytes() >= kLongQueue) queue_was_long_ = true;
  if (!waits_for_room_) want_flush();
}

void Wire::want_flush() {
  if (!std::exchange(flush_wanted_, true)) board_.flush_later(while_open_);
}

void Wire::flush(Instant now) {
  flush_wanted_ = false;
  if (!while_open_) return;
  if (frames_.size() > 0) spoke_at_ = now;
  sent_.add(frames_.size(), now);
  const bool awaited = std::exchange(queue_was_long_, false);
  if (sender_->queue(frames_.frames(), awaited)) return;

  const size_t before = sender_->queued_bytes();
  Lanes* const lanes =
      may_lend_ && before >= kWorthALane && sent_.is_bulk(now) ? board_.sending_lanes() : nullptr;
  if (lanes != nullptr) {
    waits_for_room_ = false;
    sender_->mark_lent();
    lanes->lend(fd(), sender_);
  } else {
    const Sender::Outcome outcome = sender_->send_some(kBytesSentPerTurn);
    waits_for_room_ = outcome == Sender::Outcome::kFull || outcome == Sender::Outcome::kDead;
    if (outcome == Sender::Outcome::kMore) want_flush();
    const bool shrank = sender_->queued_bytes() < before || before == 0;
    if (shrank && (awaited || before >= kLongQueue)) board_.take_another_turn();
  }
  update_interest();
}

void Wire::say_last_words() {
  if (!sender_->queue(frames_.frames(), false)) sender_->send_some(kBytesSentPerTurn);
}

void Wire::pause_reading(bool paused) {
  paused_ = paused;
  receiver_->recall(paused);
  update_interest();
}

void Wire::update_interest() {
  uint32_t wanted = waits_for_room_ ? uint32_t{EPOLLOUT} : 0;
  if (!receiver_is_lent_) wanted |= paused_ ? EPOLLRDHUP : EPOLLIN;
  if (std::exchange(interest_, wanted) != wanted) board_.loop().change(fd(), wanted);
}

void Wire::on_ready(uint32_t events) {
  if ((events & EPOLLOUT) != 0) want_flush();
  if ((events & ~EPOLLOUT) == 0 || receiver_is_lent_) return;
  Lanes* const lanes = may_lend_ && !paused_ && receiver_->is_bulk(Clock::now())
                           ? board_.receiving_lanes()
                           : nullptr;
  if (lanes == nullptr) return read();
  receiver_is_lent_ = true;
  update_interest();
  lanes->lend(fd(), receiver_);
}

void Wire::read() {
  receiver_->read(board_.scratch(), [this](const Message& message) { return deliver(message); });
  if (receiver_->ending()) end(*receiver_->ending());
}

void Wire::collect() {
  const Receiver::Inbox inbox = receiver_->take_inbox();
  for (const KeptMessage& message : inbox.messages) {
    if (!deliver(message.view())) return;
  }
  if (!inbox.given_back || !while_open_) return;
  receiver_is_lent_ = false;
  if (receiver_->ending()) return end(*receiver_->ending());
  update_interest();
}

// Returns whether the wire is still open.
bool Wire::deliver(const Message& message) {
  try {
    if (while_open_) owner_->hear(message);
  } catch (const DecodeError& error) {
    end(describe_malformed(error));
  } catch (...) {
    // The messages behind this one are lost, so no later one may arrive.
    end("a message could not be handled");
    throw;
  }
  return while_open_ != nullptr;
}

void Wire::end(const std::string& reason) {
  if (!while_open_) return;
  owner_->wire_ended(reason);
  INVARIANT(!while_open_);
}

}  // namespace understudy::link
