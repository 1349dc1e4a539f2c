// What a replica knows of the other two, and the messages on their way to them.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/distance.h"
#include "base/rest.h"
#include "log/protocol/history.h"
#include "log/protocol/inflow.h"
#include "log/protocol/message.h"
#include "log/protocol/options.h"

namespace understudy::log {

inline Slot owner_of(Epoch epoch) {
  return epoch % kReplicas;
}

struct Peer {
  Slot slot = 0;
  bool control_up = false;
  bool data_up = false;
  // Whether `status` came on the present control link, and was written after the peer had learned
  // of this incarnation. By then it had disowned whatever earlier incarnations told it.
  bool connected = false;
  Incarnation incarnation = 0;
  Incarnation previous = 0;
  GroupId group = 0;
  Epoch epoch = 0;
  Status status;
  std::optional<Instant> last_heard;
  Instant status_arrived;
  Duration round_trip{};
  Duration round_trip_deviation{};
  Distance distance;  // Unlike `round_trip`, it can be seconds long.
  Inflow inflow;
  std::string refusal;
  bool is_foreign = false;                  // Its disk is of this group, but of another history.
  std::optional<Instant> seems_gone_since;  // Its last word before it left a probe unanswered.
  Instant stalled_at = Instant::min();      // When it last turned out to have lived through that.
  Duration stall{};                         // How long that silence was.

  std::optional<Message> told;  // The last Status sent.
  Instant status_due;
};

class Peers {
 public:
  Peers(const Options& options, const History& history);

  auto begin() { return peers_.begin(); }
  auto end() { return peers_.end(); }
  auto begin() const { return peers_.begin(); }
  auto end() const { return peers_.end(); }
  Peer& operator[](Slot slot) { return peers_[place_of(slot)]; }
  const Peer& operator[](Slot slot) const { return peers_[place_of(slot)]; }
  const Peer& other_than(Slot slot) const { return peers_[1 - place_of(slot)]; }

  void set_link(Slot slot, Channel channel, bool up);
  void note_status(Slot slot, const Message& message, const Status& status, Instant now);
  // How long a silence from this peer means nothing.
  Duration patience_with(const Peer& peer) const;
  // The same, on a perfect path.
  Duration least_patience_with(const Peer& peer) const;

  void set_resting(bool rests, Instant now);
  const Rest& rest() const { return rest_; }

  // Dropped if the link is down.
  void send(Slot to, Channel channel, Message::Body body);
  // Sends `status` to each peer for which it is due, or is news.
  void announce(Status status, Instant now);
  Instant deadline() const;
  std::vector<Outgoing> take_messages();

 private:
  size_t place_of(Slot slot) const;
  Message address(const Peer& peer, Message::Body body) const;

  const Options& options_;
  const History& history_;
  std::array<Peer, kReplicas - 1> peers_;
  std::vector<Outgoing> outbox_;
  Rest rest_;
};

}  // namespace understudy::log
