// A small TCP client without I/O, for tests and the simulator. It is as strict as Linux where that
// matters to a failover: it ignores the acknowledgment in an old segment, and applies PAWS. It has
// no congestion control, and keeps both streams whole so that it can catch a contradiction.
#pragma once

#include <algorithm>
#include <string>

#include "base/time.h"
#include "tcp/arrivals.h"
#include "tcp/packet.h"
#include "tcp/sequence.h"

namespace understudy::tcp {

class ModelClient {
 public:
  struct Options {
    IpEndpoint local;
    IpEndpoint server;
    uint32_t isn = 0;
    bool sack = true;
    bool timestamps = true;
    bool scaling = true;
    uint16_t mss = 1460;
    size_t buffer = 256 * kKiB;     // For unread input.
    size_t max_flight = 64 * kKiB;  // In place of a congestion window.
    bool listens = false;           // For the server's SYN.
  };

  // What a network that keeps packets in order should never cause.
  struct Oddities {
    int old_timestamps = 0;
    int window_retreats = 0;
  };

  // The first transmit() sends the SYN.
  explicit ModelClient(const Options& options) : options_(options) {}

  const Options& options() const { return options_; }
  bool connected() const { return connected_; }
  bool was_dialled() const { return was_dialled_; }
  // Refused, if it never connected.
  bool was_reset() const { return was_reset_; }
  bool input_ended() const { return input_.complete(); }
  bool closed() const { return input_ended() && shut_ && acknowledged_ == output_end(); }
  size_t acknowledged() const { return std::min(acknowledged_, output_.size()); }
  int timeouts() const { return timeouts_; }
  const Oddities& oddities() const { return oddities_; }
  // The first broken promise, or nothing.
  const std::string& violation() const { return violation_; }

  void write(ByteView bytes) { append(output_, bytes); }
  void shutdown() { shut_ = true; }
  ByteView written() const { return output_; }
  // All that has arrived in order, whether read or not.
  ByteView received() const { return ByteView(bytes_).first(input_.next()); }

  // Opens the window. The result is valid until the next receive().
  ByteView read(size_t most = SIZE_MAX) {
    const ByteView bytes = received().subspan(read_, std::min(most, input_.next() - read_));
    owes_ack_ |= !bytes.empty() && !input_ended() && room() < options_.buffer / 2;
    read_ += bytes.size();
    return bytes;
  }

  void receive(const Segment& segment, Instant now) {
    if (was_reset_) return;
    if (!connected_ && !options_.listens) return receive_handshake(segment);
    if (!connected_ && !accept(segment)) return;
    const Alleged at = from_wire(server_isn_, segment.sequence, input_.next());
    if (segment.has(kRst)) {
      was_reset_ = at == alleged(input_.acknowledgment());
      owes_ack_ = !was_reset_;
      return;
    }
    compare(segment, at);
    const bool stale = segment.timestamps && precedes(segment.timestamps->value, timestamp_);
    const bool old = at + segment.length() < alleged(input_.acknowledgment());
    oddities_.old_timestamps += stale;
    owes_ack_ |= stale || old || segment.length() > 0;
    if (stale || old || segment.has(kSyn)) return;
    if (segment.timestamps && at <= alleged(input_.acknowledgment())) {
      timestamp_ = segment.timestamps->value;
    }
    receive_acknowledgment(segment, now);
    receive_data(segment, at);
  }

  // When to call transmit(), besides after any other call.
  Instant deadline() const { return was_reset_ ? kNever : timer_; }

  void transmit(Bytes& batch, Instant now) {
    if (was_reset_ || (options_.listens && !was_dialled_)) return;
    const bool expired = timer_ <= now;
    if (expired) {
      ++timeouts_;
      timeout_ = std::min<Duration>(2 * timeout_, 3s);
      timer_ = kNever;
      next_ = acknowledged_;
    }
    if (!connected_) {
      if (timer_ == kNever) append_segment(batch, syn(now));
    } else {
      send_data(batch, expired, now);
      if (std::exchange(owes_ack_, false))
        append_segment(batch, header(std::min(sent_, edge_), now));
    }
    if (timer_ == kNever && (!connected_ || acknowledged_ < output_end())) timer_ = now + timeout_;
  }

 private:
  static constexpr Duration kTimeout = 200ms;
  static constexpr int kScale = 5;

  Offset output_end() const { return output_.size() + shut_; }
  size_t room() const { return read_ + options_.buffer - input_.next(); }

  void violate(const char* what) {
    if (violation_.empty()) violation_ = what;
  }

  void receive_handshake(const Segment& segment) {
    if (!segment.has(kAck) || segment.acknowledgment != to_wire(options_.isn, 0)) return;
    was_reset_ = segment.has(kRst);
    if (was_reset_ || !segment.has(kSyn)) return;
    connected_ = owes_ack_ = true;
    take_syn(segment);
  }

  // Returns whether the handshake is complete.
  bool accept(const Segment& segment) {
    if (segment.opens()) {
      was_dialled_ = true;
      options_.server = segment.source;
      take_syn(segment);
      return false;
    }
    if (segment.has(kRst)) violate("a reset in the handshake");
    if (segment.acknowledgment != to_wire(options_.isn, 0)) violate("a wrong end to the handshake");
    timer_ = kNever;
    return connected_ = true;
  }

  void take_syn(const Segment& segment) {
    server_isn_ = segment.sequence;
    server_scale_ = options_.scaling ? segment.window_scale.value_or(0) : 0;
    mss_ = std::min(options_.mss, segment.mss.value_or(536));
    edge_ = std::min<Offset>(segment.window, UINT16_MAX - (1 << server_scale_));
    if (segment.timestamps) timestamp_ = segment.timestamps->value;
    timer_ = kNever;
    timeout_ = kTimeout;
  }

  // Whatever was sent must agree with its first copy, even if TCP would discard it unseen.
  void compare(const Segment& segment, Alleged at) {
    if (segment.has(kSyn) || at < 0) return;
    const Offset end = at + segment.payload.size();
    if (!segment.payload.empty() && input_.fin() && end > *input_.fin())
      violate("data after a FIN");
    if (segment.has(kFin) && (end < input_.highest() || input_.fin().value_or(end) != end)) {
      violate("a FIN in the wrong place");
    }
    for (Offset begin = at; begin < end;) {
      const Range gap = input_.first_gap_in({begin, end}).value_or(Range{end, end});
      const ByteView again = segment.payload.subspan(begin - at, gap.begin - begin);
      if (!again.empty() && !std::equal(again.begin(), again.end(), bytes_.begin() + begin)) {
        violate("a resent byte differs from its first copy");
      }
      begin = gap.end;
    }
  }

  void receive_acknowledgment(const Segment& segment, Instant now) {
    const Alleged next = from_wire(options_.isn, segment.acknowledgment, acknowledged_);
    if (next > alleged(sent_)) return violate("an acknowledgment of what was never sent");
    if (next < alleged(acknowledged_)) return;
    const Offset edge = next + (Offset{segment.window} << server_scale_);
    oddities_.window_retreats += edge + (1 << server_scale_) <= edge_;
    if (edge > edge_ && acknowledged_ >= edge_) next_ = next;  // Our probes were not taken.
    edge_ = std::max(edge_, edge);
    if (next > alleged(acknowledged_)) {
      acknowledged_ = next;
      next_ = std::max(next_, acknowledged_);
      timeout_ = kTimeout;
      timer_ = acknowledged_ < output_end() ? now + timeout_ : kNever;
      resent_hole_ = false;
    }
    resend_hole_ |= segment.sack_count > 0 && !resent_hole_ && acknowledged_ < sent_ &&
                    precedes(segment.acknowledgment, segment.sacks[0].begin);
  }

  void receive_data(const Segment& segment, Alleged at) {
    const Alleged end = at + alleged(segment.payload.size());
    const Range fits{Offset(std::max<Alleged>(at, 0)),
                     std::min<Offset>(end, read_ + options_.buffer)};
    while (const std::optional<Range> gap = input_.first_gap_in(fits)) {
      bytes_.resize(std::max(bytes_.size(), gap->end));
      std::copy_n(&segment.payload[gap->begin - at], gap->size(), &bytes_[gap->begin]);
      input_.add(*gap);
      latest_ = gap->begin;
    }
    if (segment.has(kFin) && alleged(fits.end) == end) input_.add_fin(end);
  }

  Segment syn(Instant now) const {
    Segment segment{options_.local, options_.server, options_.isn, 0, kSyn};
    if (options_.listens) {
      segment.flags |= kAck;
      segment.acknowledgment = to_wire(server_isn_, 0);
    }
    segment.window = std::min<size_t>(options_.buffer, UINT16_MAX);
    segment.mss = options_.mss;
    if (options_.scaling) segment.window_scale = kScale;
    segment.sack_permitted = options_.sack;
    if (options_.timestamps)
      segment.timestamps = {uint32_t(now.time_since_epoch() / 1ms), timestamp_};
    return segment;
  }

  Segment header(Offset at, Instant now) const {
    Segment segment{options_.local, options_.server,
                    to_wire(options_.isn, std::max(at, acknowledged_)),
                    to_wire(server_isn_, input_.acknowledgment()), kAck};
    segment.window = std::min<size_t>(room() >> (options_.scaling ? kScale : 0), UINT16_MAX);
    segment.timestamps = syn(now).timestamps;
    const auto add = [&](Range island) {
      if (!options_.sack || segment.sack_count == 3) return;
      segment.sacks[segment.sack_count++] = {to_wire(server_isn_, island.begin),
                                             to_wire(server_isn_, island.end)};
    };
    const std::optional<Range> newest = input_.island_touching({latest_, latest_});
    if (newest) add(*newest);
    std::for_each(input_.islands().rbegin(), input_.islands().rend(), [&](Range island) {
      if (island != newest) add(island);
    });
    return segment;
  }

  void send_data(Bytes& batch, bool expired, Instant now) {
    // After a timeout one byte may pass a shut window, as a probe.
    const Offset window_end = std::max(edge_, acknowledged_ + expired);
    const Offset limit = std::min({output_end(), window_end, acknowledged_ + options_.max_flight});
    if (std::exchange(resend_hole_, false) && acknowledged_ < limit) {
      send_segment(batch, acknowledged_, limit, now);
      resent_hole_ = true;
    }
    while (next_ < limit) next_ = send_segment(batch, next_, limit, now);
  }

  Offset send_segment(Bytes& batch, Offset begin, Offset limit, Instant now) {
    Segment segment = header(begin, now);
    const Offset end = std::min(limit, begin + mss_ - segment.options_size());
    segment.payload = written().subspan(begin, std::min(end, output_.size()) - begin);
    if (end > output_.size()) segment.flags |= kFin;
    append_segment(batch, segment);
    sent_ = std::max(sent_, end);
    return end;
  }

  Options options_;
  bool connected_ = false;
  bool was_dialled_ = false;
  bool was_reset_ = false;
  bool shut_ = false;
  bool owes_ack_ = false;
  bool resend_hole_ = false;
  bool resent_hole_ = false;
  uint32_t server_isn_ = 0;
  int server_scale_ = 0;
  size_t mss_ = 0;
  uint32_t timestamp_ = 0;

  Bytes output_;
  Offset acknowledged_ = 0;
  Offset next_ = 0;
  Offset sent_ = 0;
  Offset edge_ = 0;
  Instant timer_ = kNever;
  Duration timeout_ = kTimeout;
  int timeouts_ = 0;

  Bytes bytes_;
  Arrivals input_;
  Offset read_ = 0;
  Offset latest_ = 0;

  Oddities oddities_;
  std::string violation_;
};

}  // namespace understudy::tcp
