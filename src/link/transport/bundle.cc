#include "link/transport/bundle.h"

#include <algorithm>
#include <random>

#include "link/transport/switchboard.h"

namespace understudy::link {
namespace {

// What a link is given cannot be taken back, should the path turn out to have become long.
constexpr size_t kMostBehindAFullSocket = 256 * kKiB;
constexpr size_t kMostDealtToALoneLink = 1 * kMiB;
constexpr size_t kPieceOverhead = 20;  // Its frames and its header.
// The kernel has no event for a window that opens.
constexpr Duration kWindowPoll = 1ms;
constexpr Duration kLongestWarmUp = 2s;

// The length of its frames.
size_t charge_for(const Draft& draft) {
  return draft.size() + sizeof(frame::Length) * (1 + draft.attachments.size());
}

}  // namespace

Bundle::Bundle(Hub& hub, Handlers handlers) : hub_(hub), handlers_(std::move(handlers)) {}

Bundle::~Bundle() {
  hub_.switchboard().stop_dealing(*this);
}

void Bundle::dial(Endpoint address, Hello hello) {
  replace_link(Dialer(hub_, address, hello, {}));
  hello.purpose = Purpose::kStrand;
  callee_ = {address, std::move(hello)};
}

void Bundle::accept(Purpose purpose, Link link) {
  if (purpose != Purpose::kStrand) {
    replace_link(std::move(link));
    begin();
  } else if (up() && strands_.size() < kStrands) {
    add_strand(std::move(link));
  }
}

void Bundle::close() {
  link_ = {};
  callee_.reset();
  end("it was replaced");
}

void Bundle::replace_link(Link link) {
  close();
  link_ = std::move(link);
  link_.pause_reading(paused_);
  link_.set_handlers({.message = [this](const Message& message) { receive_on_link(message); },
                      .up = [this] { begin(); },
                      .down = [this](const std::string& reason) { end(reason); }});
}

// Numbers start at random, so a strand that was meant for another link brings no piece that fits.
void Bundle::begin() {
  begun_ = true;
  std::random_device entropy;
  next_to_send_ = std::uniform_int_distribution<uint64_t>(kPadding + 1, UINT64_MAX >> 16)(entropy);
  link_.send(next_to_send_);
  if (handlers_.up) handlers_.up();
}

void Bundle::end(const std::string& reason) {
  strands_.clear();
  held_.clear();
  cutting_ = {};
  dealt_ = held_bytes_ = padding_ = 0;
  next_to_assemble_.reset();
  early_.clear();
  early_bytes_ = 0;
  assembled_ = {};
  if (std::exchange(begun_, false) && handlers_.down) handlers_.down(reason);
}

void Bundle::add_strand(Link strand) {
  strand.set_handlers({.message = [this](const Message& message) { receive(message); },
                       .down = [this](const std::string& reason) { link_.drop(reason); }});
  strand.pause_reading(paused_);
  strands_.push_back(std::move(strand));
}

void Bundle::set_round_trip(Duration round_trip, Instant now) {
  path_is_long_ = round_trip >= kLongPath;
  if (path_is_long_) long_at_ = now;
  if (!callee_ || !up() || (strands_.empty() && !path_is_long_)) return probe_.cancel();
  if (strands_.empty() && probe_.poll(callee_->address, now) >= kLongPath / 2) open_strands();
  // A strand cannot close by itself without losing pieces, and a short path is soon dialled again.
  if (now - long_at_ >= kLinger) link_.drop("the path is short again");
}

void Bundle::open_strands() {
  while (strands_.size() < kStrands) add_strand(Dialer(hub_, callee_->address, callee_->hello, {}));
}

void Bundle::warm_up(size_t bytes, Instant now) {
  if (!spreads()) return;
  padding_ = bytes;
  pad_until_ = now + kLongestWarmUp;
  hub_.switchboard().deal_soon(*this);
}

void Bundle::pause_reading(bool paused) {
  paused_ = paused;
  link_.pause_reading(paused);
  for (Link& strand : strands_) strand.pause_reading(paused);
}

size_t Bundle::queued_bytes() const {
  return held_bytes_ + link_.queued_bytes();
}

bool Bundle::link_is_full() const {
  return link_.socket_is_full() && link_.queued_bytes() >= kMostBehindAFullSocket;
}

void Bundle::note_held() {
  held_bytes_ += charge_for(held_.back());
  if (held_bytes_ > 2 * kMaxMessageSize) link_.drop("it does not read what it is sent");
  hub_.switchboard().deal_soon(*this);
}

Instant Bundle::deal(Instant now) {
  if (!up()) return kNever;
  if (now < full_until_) return full_until_;
  const size_t before = held_bytes_;
  if (spreads()) {
    deal_to_strands(now);
  } else if (!link_is_full()) {
    deal_to_lone_link();
  }
  if (held_bytes_ < before) hub_.switchboard().take_another_turn();
  return held_bytes_ == 0 && padding_ == 0 ? kNever : now + kWindowPoll;
}

void Bundle::deal_to_lone_link() {
  padding_ = 0;
  if (cutting_.size() > 0) fill(link_, cutting_.size() - dealt_ + kPieceOverhead);
  while (!held_.empty() && link_.queued_bytes() < kMostDealtToALoneLink) {
    link_.send_draft(held_.front(), Header{next_to_send_++, true});
    held_bytes_ -= charge_for(held_.front());
    held_.pop_front();
  }
}

// Padding leaves the link itself free for the small messages that come before a burst.
void Bundle::deal_to_strands(Instant now) {
  fill(link_, link_.window_room());
  if (held_bytes_ > 0 || now >= pad_until_) padding_ = 0;
  for (Link& strand : strands_) {
    if (held_bytes_ > 0) fill(strand, strand.window_room());
    if (padding_ > 0) pad(strand);
  }
  if (held_bytes_ > 0 || padding_ > 0) full_until_ = now + kWindowPoll;
}

void Bundle::pad(Link& strand) {
  const size_t room = strand.window_room();
  if (room <= kPieceOverhead) return;
  const Bytes zeros(std::min(padding_, room - kPieceOverhead));
  strand.send_bytes(zeros, Header{});
  padding_ -= zeros.size();
}

void Bundle::fill(Link& link, size_t room) {
  while (held_bytes_ > 0 && room > kPieceOverhead) {
    if (cutting_.size() == 0) {
      cutting_.write(held_.front().bytes, held_.front().attachments);
      held_.pop_front();
    }
    Pieces piece;
    piece.add(cutting_.frames(), dealt_, room - kPieceOverhead);
    link.send(Header{next_to_send_++, false}, piece);
    room -= piece.size() + kPieceOverhead;
    held_bytes_ -= piece.size();
    dealt_ += piece.size();
    if (dealt_ < cutting_.size()) continue;
    cutting_.frames().clear();
    dealt_ = 0;
  }
}

void Bundle::receive_on_link(const Message& message) {
  if (next_to_assemble_) return receive(message);
  next_to_assemble_ = message.as<uint64_t>();
  assemble_early_pieces();
}

// If the handler throws, the number stays, so that nothing later is delivered.
void Bundle::receive(const Message& message) {
  Reader reader(message.bytes, message.attachments);
  const auto header = reader.read<Header>();
  if (header.number == kPadding) return;
  if (header.whole) {
    if (header.number != next_to_assemble_) throw DecodeError("a message is out of order");
    if (handlers_.message) handlers_.message({reader.rest(), message.attachments});
    ++*next_to_assemble_;
  } else {
    const SharedBytes& piece = early_[header.number] = reader.read<SharedBytes>();
    early_bytes_ += piece.size() + kPieceOverhead;
    if (early_bytes_ > kMaxMessageSize) throw DecodeError("a piece is missing");
  }
  if (next_to_assemble_) assemble_early_pieces();
}

void Bundle::assemble_early_pieces() {
  while (const auto early = early_.extract(*next_to_assemble_)) {
    early_bytes_ -= early.mapped().size() + kPieceOverhead;
    for (ByteView rest = early.mapped(); !rest.empty();) {
      rest = assembled_.fill_from(rest);
      while (const std::optional<Message> message = assembled_.next()) {
        if (handlers_.message) handlers_.message(*message);
      }
    }
    ++*next_to_assemble_;
  }
}

}  // namespace understudy::link
