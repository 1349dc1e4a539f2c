// A Stack's table of connections: a function of the log, kept by leaders and followers alike.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "tcp/connection.h"
#include "tcp/initial_numbers.h"
#include "tcp/packet.h"
#include "tcp/recollection.h"
#include "tcp/record.h"

namespace understudy::tcp {

// The local address follows from the peer's family.
struct FlowKey {
  IpAddress peer;
  uint32_t ports = 0;

  auto operator<=>(const FlowKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

inline FlowKey flow_key(const IpEndpoint& peer, uint16_t local_port) {
  return {peer.address, uint32_t{peer.port} << 16 | local_port};
}

inline FlowKey flow_key(const Flow& flow) {
  return flow_key(flow.peer, flow.local.port);
}

inline FlowKey flow_key(const Handshake& handshake) {
  return flow_key(handshake.flow());
}

inline FlowKey flow_key(const Segment& inbound) {
  return flow_key(inbound.source, inbound.destination.port);
}

class Table {
 public:
  struct Row {
    Record record;
    Instant active_at;  // Zero if it has not changed since the checkpoint.
    // The leader's, until it has logged the end. A follower keeps the room for it, so that taking
    // over needs no fresh memory.
    std::optional<Connection> control;
  };
  using Rows = boost::unordered_flat_map<StreamId, std::unique_ptr<Row>>;

  // What it takes to tell a client that its connection is gone.
  struct Abandoned {
    StreamId id = 0;
    Handshake handshake;
    Route route = 0;
    Offset acknowledged = 0;
    Offset received = 0;
    Instant at;
  };
  static constexpr size_t kMostAbandoned = 16384;

  Table(Reader description, uint64_t seed);

  const Commons& commons() const { return commons_; }
  const Rows& rows() const { return rows_; }
  size_t half_open() const { return half_open_; }
  size_t in_time_wait() const { return in_time_wait_; }
  size_t outbound() const { return outbound_; }  // Without those in TIME-WAIT.
  Instant active_at() const { return active_at_; }
  // Connections that we ended, and whose clients may not know.
  const std::map<StreamId, Abandoned>& abandoned() const { return abandoned_; }
  void note_told(StreamId id) { abandoned_.erase(id); }

  Row* find(StreamId id) const {
    const auto found = rows_.find(id);
    return found == rows_.end() ? nullptr : found->second.get();
  }

  // Each returns the row concerned, if it is still there.
  Row* apply(const Event& event, Instant now);
  Row* apply(const Action& action, Instant now);

  // Whether a segment is the SYN, or one of the last words, of a connection that has ended.
  bool recalls(const Segment& segment) const;
  // Whether the address has completed a handshake.
  bool knows(const IpAddress& address) const { return known_.contains(host_of(address), 0); }
  uint32_t initial_number(const FlowKey& flow, Instant now) const {
    return numbers_.choose(word_of(flow), now);
  }
  // No client can make two the same.
  uint64_t word_of(const FlowKey& flow) const;
  // A leader says so at once, since the next SYN may come before the end is committed.
  void note_end(const Record& record, Ending how);

 private:
  // One IPv6 host may use any address of its network.
  static uint64_t host_of(const IpAddress& address) {
    return address.is_v4() ? address.v4() : address.high();
  }

  template <class Message>
  Row* update(Row& row, const Message& message, Instant now);
  void tally(const Record& record, int step);
  void erase(const Record& record, Ending how, Instant now);

  uint64_t seed_;
  Commons commons_;
  Rows rows_;
  Recollection<> ended_;
  Recollection<uint16_t> known_;  // A mistake costs only a place among the half-open.
  InitialNumbers numbers_;
  std::map<StreamId, Abandoned> abandoned_;
  size_t half_open_ = 0;
  size_t in_time_wait_ = 0;
  size_t outbound_ = 0;
  Instant active_at_;
};

}  // namespace understudy::tcp
