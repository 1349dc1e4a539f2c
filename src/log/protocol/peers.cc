#include "log/protocol/peers.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/idle_tick.h"

namespace understudy::log {
namespace {

// The parts of a Status that the receiver acts on at once. Positions wait for the next regular one.
auto news_in(const Message& message) {
  const auto& status = std::get<Status>(message.body);
  return std::tuple(message.group, message.epoch, message.to, status.role, status.counts,
                    status.witness, status.whole, status.has_state, status.led,
                    status.durable_epoch, status.ration, status.wanted_epoch, status.beat);
}

// As TCP does (RFC 6298).
void add_round_trip(Peer& peer, Duration sample) {
  if (peer.round_trip == Duration::zero()) peer.round_trip = sample;
  peer.round_trip_deviation += (abs(sample - peer.round_trip) - peer.round_trip_deviation) / 4;
  peer.round_trip += (sample - peer.round_trip) / 8;
}

}  // namespace

Peers::Peers(const Options& options, const History& history)
    : options_(options), history_(history) {
  for (size_t place = 0; place < peers_.size(); ++place) {
    peers_[place].slot = (options.slot + 1 + place) % kReplicas;
  }
}

size_t Peers::place_of(Slot slot) const {
  INVARIANT(slot < kReplicas && slot != options_.slot);
  return slot == peers_[0].slot ? 0 : 1;
}

void Peers::set_link(Slot slot, Channel channel, bool up) {
  Peer& peer = (*this)[slot];
  if (channel == Channel::kData) {
    peer.data_up = up;
    return;
  }
  peer.control_up = up;
  peer.connected = peer.is_foreign = false;
  peer.told.reset();
  peer.status.sent = {};
  peer.distance = {};
}

void Peers::note_status(Slot slot, const Message& message, const Status& status, Instant now) {
  Peer& peer = (*this)[slot];
  peer.connected = message.to == options_.incarnation;
  if (const auto since = std::exchange(peer.seems_gone_since, {});
      since && message.from == peer.incarnation) {
    std::tie(peer.stalled_at, peer.stall) = std::pair(now, now - *since);
  }
  if (message.from != peer.incarnation) peer.previous = peer.incarnation;
  peer.incarnation = message.from;
  peer.epoch = message.epoch;
  peer.status = status;
  peer.status_arrived = now;
  if (!peer.connected || status.echo == Duration::zero()) return;
  const Duration sample = now.time_since_epoch() - status.echo;
  peer.distance.add(sample);
  add_round_trip(peer, std::clamp<Duration>(sample, 1us, options_.longest_suspicion));
}

Duration Peers::least_patience_with(const Peer& peer) const {
  const Duration slower_beat = std::max(peer.status.beat - options_.beat, Duration::zero());
  return options_.suspicion + (peer.status.role == Role::kLeader ? 2 * slower_beat : 0ms);
}

Duration Peers::patience_with(const Peer& peer) const {
  const Duration path = peer.round_trip + 4 * peer.round_trip_deviation;
  const Duration patience = least_patience_with(peer) + path;
  return std::min(patience, std::max(options_.suspicion, options_.longest_suspicion));
}

void Peers::set_resting(bool rests, Instant now) {
  if (!rest_.set(rests, now) || rests) return;
  for (Peer& peer : peers_) peer.status_due = now;
}

Message Peers::address(const Peer& peer, Message::Body body) const {
  return {history_.promise().group, history_.epoch(), options_.incarnation, peer.incarnation,
          std::move(body)};
}

void Peers::send(Slot to, Channel channel, Message::Body body) {
  const Peer& peer = (*this)[to];
  if (!(channel == Channel::kControl ? peer.control_up : peer.data_up)) return;
  outbox_.push_back({to, channel, address(peer, std::move(body))});
}

void Peers::announce(Status status, Instant now) {
  status.sent = now.time_since_epoch();
  for (Peer& peer : peers_) {
    if (!peer.control_up) continue;
    const bool can_echo = peer.status.sent != Duration::zero();
    status.echo = can_echo ? peer.status.sent + (now - peer.status_arrived) : Duration::zero();
    status.previous = peer.previous;
    Message message = address(peer, status);
    // Followers learn of a commit with the next beat, which at rest would be long in coming.
    const bool tells_commit = rest_.is_on() && status.role == Role::kLeader && peer.told &&
                              std::get<Status>(peer.told->body).commit != status.commit;
    if (tells_commit) peer.status_due = now;
    if (peer.told && now < peer.status_due && news_in(*peer.told) == news_in(message)) continue;
    peer.told = message;
    peer.status_due = status.beat < kIdleTick ? now + status.beat : tick_before(now + status.beat);
    if (rest_.is_on()) peer.status_due = next_tick_at_rest(now);
    outbox_.push_back({peer.slot, Channel::kControl, std::move(message)});
  }
}

Instant Peers::deadline() const {
  Instant deadline = kNever;
  for (const Peer& peer : peers_) {
    if (peer.control_up && peer.told) deadline = std::min(deadline, peer.status_due);
  }
  return deadline;
}

std::vector<Outgoing> Peers::take_messages() {
  return std::exchange(outbox_, {});
}

}  // namespace understudy::log
