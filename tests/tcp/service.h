// A Group behind a gateway that re-delivers and a network that misbehaves, for any kind of client.
// Its log, its server and its backup each lag by random amounts.
#pragma once

#include <map>
#include <random>

#include "tests/tcp/group.h"

namespace understudy::tcp {

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}
  uint64_t random() { return random_(); }
  uint64_t below(uint64_t bound) { return random() % bound; }
  bool chance(double probability) { return below(1'000'000) < probability * 1e6; }

 private:
  std::mt19937_64 random_;
};

// Each way.
struct Weather {
  double loss = 0;
  double duplication = 0;
  Duration delay{};
  Duration jitter{};      // Reorders packets.
  bool offloads = false;  // Large segments pass whole.
  size_t mtu = 1500;
  bool reports_too_big = true;
  double stalls = 0;  // The share of failovers that count as long stalls.
  bool has_other_gateways = false;
};

class Service : public Group, Dice {
 public:
  // Sees each segment as it enters the network, and may drop it by returning false.
  std::function<bool(const Segment&)> tap;

  Service(uint64_t seed, const Weather& weather) : Group(seed), Dice(~seed), weather_(weather) {
    if (weather.has_other_gateways) open_routes = {0, 1, 2};
  }

  bool network_is_empty() const { return inbound_.empty() && outbound_.empty(); }

  // From now on the clients' gateway only receives, and of two others only the second reaches them.
  void mute_gateway() { way_out_ = 2; }

  void from_client(ByteView packet) { send(packet, inbound_, outbound_); }

  template <class Receiver>
  void to_clients(Receiver&& receiver) {
    deliver(outbound_, [&](const Bytes& batch) { for_each_packet(batch, receiver); });
  }

  // With `crash`, the leader fails at the end and its last packets are lost. Returns whether
  // anything happened.
  bool step(bool crash) {
    deliver(inbound_, [this](Bytes& batch) {
      receive(batch);
      held_.push_back({std::move(batch), entries_committed_ + uncommitted() + 1});
    });
    step_log();
    const Bytes batch = transmit(way_out_, chance(0.2) ? 1 + below(8 * kKiB) : SIZE_MAX);
    for (const Route dead_end : open_routes) {
      if (dead_end != way_out_) transmit(dead_end);
    }
    if (crash) {
      fail_over_and_redeliver();
      return true;
    }
    for_each_packet(batch, [this](ByteView packet) { send(packet, outbound_, inbound_); });
    // A gateway may hear late that a batch is settled.
    if (chance(0.5))
      std::erase_if(held_, [&](const Held& held) { return held.entry <= entries_committed_; });
    return !batch.empty() || !held_.empty() || uncommitted() + unrun() > 0;
  }

 private:
  using Wire = std::multimap<Instant, Bytes>;

  struct Held {
    Bytes batch;
    size_t entry = 0;  // Settled once this many entries are committed.
  };

  void step_log() {
    const bool unsettled =
        !held_.empty() && held_.back().entry > entries_committed_ + uncommitted();
    if (stack().events_are_urgent(now) || (unsettled && chance(0.2))) propose();
    const size_t entries = std::min<size_t>(below(4), uncommitted());
    commit(entries);
    entries_committed_ += entries;
    run(below(4));
    leader_runs(below(6));
    backup_runs(chance(0.2) ? 20 : 0);
  }

  void fail_over_and_redeliver() {
    trace("failover");
    fail_over(chance(0.5) ? Old::kFollows : Old::kRestarts);
    if (weather_.stalls > 0 && chance(weather_.stalls)) {
      stack().note_stall(std::array{Route{0}}, now);
    }
    for (Held& held : held_) {
      receive(held.batch, 0, true);
      held.entry = entries_committed_ + 1;
    }
  }

  void send(ByteView packet, Wire& wire, Wire& back) {
    const std::optional<Segment> segment = parse_segment(packet);
    if (segment) trace(*segment);
    if (segment && tap && !tap(*segment)) return;
    if (!segment || (weather_.offloads && segment->piece_size != 0) || segment->payload.empty()) {
      return mistreat(wire, [&](Bytes& batch) { append_packet(batch, packet); });
    }
    const size_t size = segment->piece_size != 0 ? segment->piece_size : segment->payload.size();
    for (size_t at = 0; at < segment->payload.size(); at += size) {
      Segment piece = *segment;
      piece.sequence += at;
      piece.payload = piece.payload.subspan(at, std::min(size, piece.payload.size() - at));
      if (at + size < segment->payload.size()) piece.flags &= ~kFin;
      send_piece(piece, wire, back);
    }
  }

  void send_piece(const Segment& piece, Wire& wire, Wire& back) {
    const IpAddress router = in_family(0x0a000001);
    if (kV4HeaderSize + kTcpHeaderSize + piece.options_size() + piece.payload.size() <=
        weather_.mtu) {
      mistreat(wire, [&](Bytes& batch) { append_segment(batch, piece); });
    } else if (weather_.reports_too_big) {
      const TooBig report{piece.source, piece.destination, piece.sequence, mtu_like(weather_.mtu)};
      mistreat(back, [&](Bytes& batch) { append_too_big(batch, router, report); });
    }
  }

  template <class Builder>
  void mistreat(Wire& wire, Builder&& build) {
    for (int left = !chance(weather_.loss) + chance(weather_.duplication); left > 0; --left) {
      const Duration delay = weather_.delay + Duration(below(weather_.jitter.count() + 1));
      build(wire.emplace(now + delay, Bytes())->second);
    }
  }

  template <class Receiver>
  void deliver(Wire& wire, Receiver&& receiver) {
    while (!wire.empty() && wire.begin()->first <= now)
      receiver(wire.extract(wire.begin()).mapped());
  }

  // With TCP_TRACE set, a run prints every segment as it is sent.
  void trace(const std::string& line) const {
    if (tracing_) fmt::print("{:10.3f} {}\n", to_milliseconds(now - start_), line);
  }

  void trace(const Segment& segment) const {
    if (!tracing_) return;
    trace(fmt::format("{} > {} flags {:02x} seq {} ack {} win {} len {} sacks {}",
                      segment.source.port, segment.destination.port, segment.flags,
                      segment.sequence, segment.acknowledgment, segment.window,
                      segment.payload.size(), segment.sack_count));
  }

  const bool tracing_ = std::getenv("TCP_TRACE") != nullptr;
  const Instant start_ = now;
  Weather weather_;
  Route way_out_ = 0;
  Wire inbound_;
  Wire outbound_;
  std::deque<Held> held_;
  size_t entries_committed_ = 0;
};

}  // namespace understudy::tcp
