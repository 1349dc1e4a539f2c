// Carries the server's outbound connections and datagrams through sockets of this host.
#pragma once

#include <map>

#include "check/relay.h"
#include "check/wire.h"

namespace understudy::check {

// Where each destination is really to be found, if not at its own address.
using StandIns = std::map<IpEndpoint, IpEndpoint>;

class Peers {
 public:
  Peers(EventLoop& loop, Wire& wire, const StandIns& stand_ins)
      : loop_(loop), wire_(wire), stand_ins_(stand_ins) {}

  // Call once a turn.
  void advance();
  const std::set<IpEndpoint>& tried() const { return tried_; }

 private:
  using Ends = std::pair<IpEndpoint, IpEndpoint>;  // The server's, and its peer's.

  struct Connection {
    tcp::Segment syn;
    std::optional<Relay> relay;
    std::optional<Caller> caller;  // Once the peer has answered.
  };

  Fd connect_to(IpEndpoint peer, int type);
  void take(const tcp::Segment& segment);
  void move_bytes(Ends ends);
  void refuse(Ends ends, std::optional<uint32_t> sequence, int error);
  void take(const tcp::Datagram& datagram);
  void read_datagrams(Ends ends);

  EventLoop& loop_;
  Wire& wire_;
  const StandIns& stand_ins_;
  std::map<Ends, Connection> connections_;
  std::map<Ends, Relay> exchanges_;  // Of datagrams.
  std::set<IpEndpoint> tried_;
};

}  // namespace understudy::check
