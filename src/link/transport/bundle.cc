#include "link/transport/bundle.h"

#include <algorithm>
#include <random>

#include "link/transport/sender.h"
#include "link/transport/switchboard.h"

namespace understudy::link {
namespace {

// What a link is given cannot be taken back, should the path turn out to have become long.
constexpr size_t kMostBehindAFullSocket = 256 * kKiB;
constexpr size_t kMostDealtWhole = 1 * kMiB;
constexpr size_t kBytesPerTurn = 192 * kKiB;
// The kernel has no event for a window that opens.
constexpr Duration kWindowPoll = 1ms;
constexpr uint32_t kFirstProtocolWithCopies = 8;
constexpr Duration kLongestWarmUp = 2s;
// On a short path, padding opens the window for 1 GB/s.
constexpr Duration kTimePerPaddedByte = 1ns;
// A little less than a second, so that it falls on each turn of a group at rest.
constexpr Duration kTrialInterval = 900ms;
// TCP sends a lost packet twice more in this long, beyond the round trips.
constexpr Duration kLongestTrial = 1s;

// The length of its frames.
size_t charge_for(const Draft& draft) {
  return draft.size() + sizeof(frame::Length) * (1 + draft.attachments.size());
}

}  // namespace

Bundle::Bundle(Hub& hub, Handlers handlers)
    : hub_(hub), handlers_(std::move(handlers)), reassembly_([this](const Message& message) {
        if (handlers_.message) handlers_.message(message.in_version(link_.version()));
      }) {}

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
  next_to_send_ =
      std::uniform_int_distribution<uint64_t>(PartHeader::kPadding + 1, UINT64_MAX >> 16)(entropy);
  link_.send(next_to_send_);
  if (handlers_.up) handlers_.up();
}

void Bundle::end(const std::string& reason) {
  strands_.clear();
  held_.clear();
  cutting_ = {};
  turn_ = dealt_ = held_bytes_ = padding_ = 0;
  sending_ = receiving_ = {};
  narrowness_ = {};
  spread_ = {};
  reassembly_.reset();
  trial_ends_at_.reset();
  next_trial_ = {};
  if (std::exchange(begun_, false) && handlers_.down) handlers_.down(reason);
}

void Bundle::add_strand(Link strand) {
  strand.set_handlers({.message = [this](const Message& message) { receive(message); },
                       .down = [this](const std::string& reason) { link_.drop(reason); }});
  strand.pause_reading(paused_);
  strands_.push_back(std::move(strand));
}

void Bundle::set_round_trip(Duration round_trip, Instant now) {
  round_trip_ = round_trip;
  path_is_long_ = round_trip >= kLongPath;
  if (path_is_long_) long_at_ = now;
  if (!callee_ || !up() || !is_long()) return probe_.cancel();
  if (!has_many_strands() && probe_.poll(callee_->address, now) >= kLongPath / 2) open_strands();
  // A strand cannot close by itself without losing pieces, and a short path is soon dialled again.
  if (now - long_at_ >= kLinger) link_.drop("the path is short again");
}

void Bundle::open_strands(size_t count) {
  while (strands_.size() < count) add_strand(Dialer(hub_, callee_->address, callee_->hello, {}));
}

void Bundle::open_strands_for(const Breadth& breadth) {
  if (callee_ && breadth.connections() > 1) open_strands(kStrandsForRate);
}

// Strictly in turn, so that a connection that stalls soon stops the others too, and the receiver
// need not keep much that came early.
void Bundle::note_sent(size_t bytes) {
  sending_.add(bytes);
  padding_ -= std::min(padding_, bytes);
  sent_in_turn_ += bytes;
  if (sent_in_turn_ < kBytesPerTurn) return;
  sent_in_turn_ = 0;
  open_strands_for(sending_);
  ++turn_;
  if (turn_ >= std::min(sending_.connections(), 1 + strands_.size()) || !in_turn().up()) turn_ = 0;
}

void Bundle::warm_up(size_t bytes, Instant now) {
  padding_ = is_long() ? bytes : std::min<size_t>(bytes, round_trip_ / kTimePerPaddedByte);
  pad_until_ = now + kLongestWarmUp;
  hub_.switchboard().deal_soon(*this);
}

void Bundle::try_full_packet(Instant now) {
  if (!up() || now < next_trial_) return;
  next_trial_ = now + kTrialInterval;
  if (trial_ends_at_ && !trial_has_passed()) return;
  if (trial_ends_at_ || !unproved_since_) unproved_since_ = now;
  const Delivery before = link_.delivery(false);
  link_.send_bytes(Bytes(before.segment), PartHeader{});
  trial_ends_at_ = before.bytes + before.segment;
}

bool Bundle::trial_has_passed() const {
  return trial_ends_at_ && link_.delivery(false).bytes >= *trial_ends_at_;
}

bool Bundle::loses_full_packets(Instant now) const {
  return up() && unproved_since_ && now - *unproved_since_ > kLongestTrial + 3 * round_trip_ &&
         !trial_has_passed();
}

void Bundle::pause_reading(bool paused) {
  paused_ = paused;
  link_.pause_reading(paused);
  for (Link& strand : strands_) strand.pause_reading(paused);
}

void Bundle::set_resting(bool rests, Instant now) {
  link_.set_resting(rests, now);
  for (Link& strand : strands_) strand.set_resting(rests, now);
}

// Other strands are only given what leaves at once.
size_t Bundle::queued_bytes() const {
  size_t bytes = held_bytes_ + link_.queued_bytes();
  for (size_t i = 0; i < std::min(strands_.size(), kStrandsForRate); ++i) {
    bytes += strands_[i].queued_bytes();
  }
  return bytes;
}

Delivery Bundle::delivery() const {
  const bool has_more = held_bytes_ > 0 && cuts_messages();
  Delivery all = link_.delivery(has_more);
  for (const Link& strand : strands_) {
    const Delivery one = strand.delivery(has_more);
    all.bytes += one.bytes;
    all.waits_for_path |= one.waits_for_path;
  }
  return all;
}

bool Bundle::must_wait() {
  return in_turn().socket_is_full() && in_turn().queued_bytes() >= kMostBehindAFullSocket;
}

void Bundle::note_held() {
  held_bytes_ += charge_for(held_.back());
  if (held_bytes_ > 2 * kMaxMessageSize) link_.drop("it does not read what it is sent");
  hub_.switchboard().deal_soon(*this);
}

bool Bundle::may_send_twice() const {
  return link_.version() >= kFirstProtocolWithCopies;
}

// Few at first, since one hiccup of a fleet's gateway makes all its links narrow.
void Bundle::widen(Narrowness::Degree degree) {
  if (!callee_) return link_.send(kAskForStrands, degree);
  open_strands(degree == Narrowness::Degree::kNarrow ? kStrandsForRate : kStrandsForNarrowPath);
}

// A sender that a long queue holds back may not call again until the trouble is over.
void Bundle::watch_path() {
  if (link_.queued_bytes() >= kLongQueue || Clock::now() >= narrowness_.next_sample()) {
    hub_.switchboard().deal_soon(*this);
  }
}

void Bundle::sample_path(Instant now) {
  const bool waits = may_send_twice() && delivery().waits_for_path;
  if (waits || cuts_messages() || spread_.has_parts_under_way()) look_at_all(now);
  if (narrowness_.sample(waits && spread_.waits_for_card() == 0, now)) widen(narrowness_.degree());
  // A link between replicas that seems idle is replaced.
  if (cuts_messages() && spread_.chosen() != 0) link_.send(PartHeader{});
}

void Bundle::look_at(size_t index, Instant now) {
  Flight flight = connection(index).flight(kWindowPoll);
  // A kernel that paces takes much of a round trip over a window, while the card is idle.
  if (is_long()) flight.waits_for_card = 0;
  spread_.look(index, flight, now);
}

void Bundle::look_at_all(Instant now) {
  for (size_t index = 0; index <= strands_.size(); ++index) look_at(index, now);
}

Instant Bundle::deal(Instant now) {
  if (!up()) return kNever;
  if (now < full_until_) return full_until_;
  const size_t before = held_bytes_;
  if (now >= pad_until_) padding_ = 0;
  if (now >= narrowness_.next_sample()) sample_path(now);
  if (cuts_messages() || spread_.has_stranded() || cutting_.size() > 0) {
    deal_pieces(now);
  } else if (!must_wait()) {
    deal_whole_messages();
    pad(link_);
  }
  if (held_bytes_ < before) hub_.switchboard().take_another_turn();
  if (held_bytes_ > 0 || padding_ > 0 || spread_.has_stranded()) return now + kWindowPoll;
  const bool may_stall = spread_.has_parts_under_way() || link_.queued_bytes() >= kLongQueue;
  return may_stall ? narrowness_.next_sample() : kNever;
}

void Bundle::deal_whole_messages() {
  while (!held_.empty() && in_turn().queued_bytes() < kMostDealtWhole) {
    note_sent(in_turn().write(held_.front().bytes, held_.front().attachments, whole_header()));
    held_bytes_ -= charge_for(held_.front());
    held_.pop_front();
  }
}

// Padding leaves the link itself free for the small messages that come before a burst.
void Bundle::deal_pieces(Instant now) {
  const auto has_more = [&] { return held_bytes_ > 0 || spread_.has_stranded(); };
  if (has_more()) look_at(spread_.chosen(), now);
  for (bool has_seen_all = false; has_more();) {
    if (spread_.room() == 0) padding_ = 0;  // The burst has come.
    if (!spread_.is_content() && !std::exchange(has_seen_all, true)) look_at_all(now);
    if (!has_more() || !spread_.choose()) break;
    Part part = spread_.has_stranded() ? spread_.take_stranded() : next_part(spread_.room());
    connection(spread_.chosen()).write(part.rest.bytes, part.rest.attachments, part.header);
    spread_.note_sent(std::move(part), may_send_twice());
  }
  for (Link& strand : strands_) pad(strand);
  if (has_more() || padding_ > 0) full_until_ = now + kWindowPoll;
}

void Bundle::pad(Link& link) {
  const size_t room = padding_ > 0 ? link.flight(0ns).room : 0;
  if (room <= Part::kOverhead) return;
  const Bytes zeros(std::min(padding_, room - Part::kOverhead));
  link.send_bytes(zeros, PartHeader{});
  padding_ -= zeros.size();
}

Part Bundle::next_part(size_t room) {
  if (cutting_.size() == 0) {
    Draft draft = std::move(held_.front());
    held_.pop_front();
    if (charge_for(draft) <= room) {
      held_bytes_ -= charge_for(draft);
      return {whole_header(), std::move(draft)};
    }
    cutting_.write(draft.bytes, draft.attachments);
  }
  Pieces piece;
  piece.add(cutting_.frames(), dealt_, room);
  held_bytes_ -= piece.size();
  dealt_ += piece.size();
  if (dealt_ == cutting_.size()) {
    cutting_.frames().clear();
    dealt_ = 0;
  }
  Part part{{next_to_send_++, false}, {}};
  part.rest.add(link_.version(), piece);
  return part;
}

void Bundle::receive_on_link(const Message& message) {
  reassembly_.started() ? receive(message) : reassembly_.start(message.as<uint64_t>());
}

void Bundle::receive(const Message& message) {
  receiving_.add(message.size());
  open_strands_for(receiving_);
  Reader part(message.bytes);
  if (callee_ && part.read<PartHeader>() == kAskForStrands) widen(part.read<Narrowness::Degree>());
  reassembly_.add(message);
}

}  // namespace understudy::link
