#include "link/transport/bundle.h"

#include <algorithm>
#include <random>

#include "link/transport/switchboard.h"

namespace understudy::link {
namespace {

// What a link is given cannot be taken back, should the path turn out to have become long.
constexpr size_t kMostBehindAFullSocket = 256 * kKiB;
constexpr size_t kMostDealtToALoneLink = 1 * kMiB;
constexpr size_t kPieceOverhead = 16;  // Its frame and its header.
// The kernel has no event for a window that opens.
constexpr Duration kWindowPoll = 1ms;
constexpr Duration kLongestWarmUp = 2s;

}  // namespace

Bundle::Bundle(Hub& hub, Handlers handlers) : hub_(hub), handlers_(std::move(handlers)) {}

Bundle::~Bundle() {
  hub_.switchboard().stop_dealing(*this);
}

void Bundle::dial(Endpoint address, Hello hello) {
  replace_link(Dialer(hub_, address, hello, {}));
  hello.purpose = Purpose::kLane;
  callee_ = {address, std::move(hello)};
}

void Bundle::accept(Purpose purpose, Link link) {
  if (purpose != Purpose::kLane) {
    replace_link(std::move(link));
    begin();
  } else if (up() && lanes_.size() < kLanes) {
    add_lane(std::move(link));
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
  link_.set_handlers({.message = [this](ByteView bytes) { receive_on_link(bytes); },
                      .up = [this] { begin(); },
                      .down = [this](const std::string& reason) { end(reason); }});
}

// Numbers start at random, so a lane that was meant for another link brings no piece that fits.
void Bundle::begin() {
  begun_ = true;
  std::random_device entropy;
  next_to_send_ = std::uniform_int_distribution<uint64_t>(kPadding + 1, UINT64_MAX >> 16)(entropy);
  link_.send(next_to_send_);
  if (handlers_.up) handlers_.up();
}

void Bundle::end(const std::string& reason) {
  lanes_.clear();
  held_.clear();
  dealt_ = held_bytes_ = padding_ = 0;
  next_to_assemble_.reset();
  early_.clear();
  early_bytes_ = 0;
  partial_ = Bytes();
  if (std::exchange(begun_, false) && handlers_.down) handlers_.down(reason);
}

void Bundle::add_lane(Link lane) {
  lane.set_handlers({.message = [this](ByteView bytes) { receive(bytes); },
                     .down = [this](const std::string& reason) { link_.drop(reason); }});
  lane.pause_reading(paused_);
  lanes_.push_back(std::move(lane));
}

void Bundle::set_round_trip(Duration round_trip, Instant now) {
  path_is_long_ = round_trip >= kLongPath;
  if (path_is_long_) long_at_ = now;
  if (!callee_ || !up() || (lanes_.empty() && !path_is_long_)) return probe_.cancel();
  if (lanes_.empty() && probe_.poll(callee_->address, now) >= kLongPath / 2) open_lanes();
  // A lane cannot close by itself without losing pieces, and a short path is soon dialled again.
  if (now - long_at_ >= kLinger) link_.drop("the path is short again");
}

void Bundle::open_lanes() {
  while (lanes_.size() < kLanes) add_lane(Dialer(hub_, callee_->address, callee_->hello, {}));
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
  for (Link& lane : lanes_) lane.pause_reading(paused);
}

size_t Bundle::queued_bytes() const {
  return held_bytes_ + link_.queued_bytes();
}

bool Bundle::link_is_full() const {
  return link_.socket_is_full() && link_.queued_bytes() >= kMostBehindAFullSocket;
}

void Bundle::hold(Bytes message) {
  INVARIANT(message.size() <= kMaxMessageSize);
  held_bytes_ += message.size();
  held_.push_back(std::move(message));
  if (held_bytes_ > 2 * kMaxMessageSize) link_.drop("it does not read what it is sent");
  hub_.switchboard().deal_soon(*this);
}

Instant Bundle::deal(Instant now) {
  if (!up()) return kNever;
  if (now < full_until_) return full_until_;
  const size_t before = held_bytes_;
  if (spreads()) {
    deal_to_lanes(now);
  } else if (!link_is_full()) {
    padding_ = 0;
    fill(link_, kMostDealtToALoneLink - std::min(link_.queued_bytes(), kMostDealtToALoneLink));
  }
  hub_.switchboard().queue_shrank(before, held_bytes_);
  return held_.empty() && padding_ == 0 ? kNever : now + kWindowPoll;
}

// Padding leaves the link itself free for the small messages that come before a burst.
void Bundle::deal_to_lanes(Instant now) {
  fill(link_, link_.window_room());
  if (!held_.empty() || now >= pad_until_) padding_ = 0;
  for (Link& lane : lanes_) {
    if (!held_.empty()) fill(lane, lane.window_room());
    if (padding_ > 0) pad(lane);
  }
  if (!held_.empty() || padding_ > 0) full_until_ = now + kWindowPoll;
}

void Bundle::pad(Link& lane) {
  const size_t room = lane.window_room();
  if (room <= kPieceOverhead) return;
  const Bytes zeros(std::min(padding_, room - kPieceOverhead));
  lane.send_bytes(zeros, Header{});
  padding_ -= zeros.size();
}

void Bundle::fill(Link& link, size_t room) {
  while (!held_.empty() && room > kPieceOverhead) {
    const ByteView rest = ByteView(held_.front()).subspan(dealt_);
    const ByteView piece = rest.first(std::min(rest.size(), room - kPieceOverhead));
    const bool ends_message = piece.size() == rest.size();
    link.send_bytes(piece, Header{next_to_send_++, ends_message});
    room -= piece.size() + kPieceOverhead;
    held_bytes_ -= piece.size();
    dealt_ = ends_message ? 0 : dealt_ + piece.size();
    if (ends_message) held_.pop_front();
  }
}

void Bundle::receive_on_link(ByteView bytes) {
  if (next_to_assemble_) return receive(bytes);
  next_to_assemble_ = decode<uint64_t>(bytes);
  assemble_early_pieces();
}

void Bundle::receive(ByteView bytes) {
  Reader reader(bytes);
  const auto header = reader.read<Header>();
  if (header.number == kPadding) return;
  if (header.number == next_to_assemble_) {
    assemble(header.ends_message, reader.rest());
    return assemble_early_pieces();
  }
  early_bytes_ += reader.rest().size() + kPieceOverhead;
  if (early_bytes_ > kMaxMessageSize) throw DecodeError("a piece is missing");
  early_[header.number] = {header.ends_message, copy_of(reader.rest())};
}

void Bundle::assemble_early_pieces() {
  while (auto early = early_.extract(*next_to_assemble_)) {
    const Piece& piece = early.mapped();
    early_bytes_ -= piece.bytes.size() + kPieceOverhead;
    assemble(piece.ends_message, piece.bytes);
  }
}

// If the handler throws, the number stays, so that nothing later is delivered.
void Bundle::assemble(bool ends_message, ByteView bytes) {
  if (!ends_message || !partial_.empty()) {
    if (partial_.size() + bytes.size() > kMaxMessageSize)
      throw DecodeError("a message is too long");
    append(partial_, bytes);
    bytes = partial_;
  }
  if (ends_message) {
    if (handlers_.message) handlers_.message(bytes);
    partial_.clear();
    if (partial_.capacity() > frame::kKeptCapacity) partial_ = Bytes();
  }
  ++*next_to_assemble_;
}

}  // namespace understudy::link
