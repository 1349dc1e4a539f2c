// UDP, which reaches the server's own sockets, name servers and what `outbound` lists.
#pragma once

#include <set>

#include "runtime/net/inet_socket.h"
#include "tcp/streams.h"

namespace understudy::runtime {

class UdpSocket : public Saved<UdpSocket, InetSocket> {
 public:
  static constexpr std::string_view kKind = "UDP socket";

  explicit UdpSocket(int family = AF_INET) : Saved(family, SOCK_DGRAM, IPPROTO_UDP) {}
  ~UdpSocket() override;

  static void take_from_outside(const tcp::Streams::Changes::Datagram& datagram);

  Result bind(Thread& thread, ByteView name) override;
  Result listen(Thread&, uint32_t) override { return -EOPNOTSUPP; }
  Result connect(Thread& thread, ByteView name) override;
  void take_dns_reply(const InetAddress& server, ByteView reply) override;

  void fields(auto& archive) { archive(written_to_); }

 private:
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  void send_outside(const tcp::Flow& flow, Bytes datagram);
  InetAddress destination_in(ByteView name) const;
  Result match_families(const InetAddress& source, const InetAddress& destination) const;
  static UdpSocket* find_receiver(const InetAddress& source, const InetAddress& destination);
  void arrive(const InetAddress& source, Bytes datagram);

  std::set<IpEndpoint> written_to_;  // Outside the server.
};

}  // namespace understudy::runtime
