// The server's network: the clients' streams, and the names and ports of its own sockets.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/destinations.h"
#include "runtime/kernel/file.h"
#include "runtime/net/address.h"
#include "tcp/streams.h"

namespace understudy::runtime {

class InetSocket;
class LocalSocket;
class TcpSocket;
class UnixSocket;

struct Network {
  struct DnsAsker {
    Weak<InetSocket> socket;
    InetAddress server;
  };

  // Applies an entry's events, and wakes whoever waits for them.
  void apply(const SharedBytes& events);
  // Likewise for the input whose turn it is. False if there is none.
  bool begin_turn(uint64_t number);
  void show_overdue(Duration now);
  // False if the request was not a socket's.
  bool take_dns_answer(uint64_t request, ByteView answer);

  void publish(tcp::Port port, const TcpSocket& listener);
  void withdraw(tcp::Port port, const TcpSocket& listener);
  void rank_listeners(tcp::Port port);
  void offer_clients(tcp::Port port);
  // Whether a client waits that this listener may take.
  bool has_client_for(tcp::Port port, const TcpSocket& listener) const;

  void dial(const tcp::Flow& flow, const TcpSocket& socket, uint32_t user_timeout_ms);
  void hang_up(const tcp::Flow& flow);

  void fields(auto& archive) {
    archive(streams);
    fields_beside_streams(archive);
  }
  void fields_beside_streams(auto& archive) {
    archive(published, withdrawn_at, accepted_at, heard_at, ports, ports_drawn, unix_names,
            carriers, may_have_circles, dns_questions, outbound, dialling, dial_secret, syslog);
  }

  tcp::Streams streams;
  // By rank, and within a rank by whose turn it is.
  std::map<tcp::Port, std::deque<Weak<TcpSocket>>> published;
  // Monotonic: when a port last lost its last listener, and the server last accepted a client, and
  // last read from one.
  Duration withdrawn_at{};
  Duration accepted_at{};
  Duration heard_at{};
  std::set<std::pair<uint16_t, Weak<InetSocket>>> ports;
  uint64_t ports_drawn = 0;
  std::map<std::string, Weak<UnixSocket>> unix_names;
  Weak<UnixSocket> syslog;               // The socket of the server's own daemon.
  std::set<Weak<LocalSocket>> carriers;  // Those in which files may be waiting to be received.
  bool may_have_circles = false;         // One of them has lost an owner since the last search.
  std::map<uint64_t, DnsAsker> dns_questions;
  Destinations outbound;
  std::map<tcp::Flow, Weak<TcpSocket>> dialling;
  uint64_t dial_secret = 0;
};

inline Network network;

}  // namespace understudy::runtime
