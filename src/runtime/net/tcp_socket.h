// A TCP socket that the server made: a listener, or a connection to itself or to a name server.
// A listener that covers the virtual address is published, and also accepts ClientSockets.
#pragma once

#include "runtime/net/inet_socket.h"

namespace understudy::runtime {

class TcpSocket : public Saved<TcpSocket, InetSocket> {
 public:
  static constexpr std::string_view kKind = "TCP socket";

  explicit TcpSocket(int family = AF_INET) : Saved(family, SOCK_STREAM, IPPROTO_TCP) {}
  ~TcpSocket() override { withdraw(); }

  Result listen(Thread& thread, uint32_t backlog) override;
  Result accept(Ref<Socket>& accepted) override;
  Result connect(Thread& thread, ByteView name) override;
  Result shutdown(bool input, bool output) override;
  uint32_t ready(const Thread& thread) const override;
  void take_dns_reply(const InetAddress& server, ByteView reply) override;

  // Moves one waiting client into this listener's own backlog, if there is one and it has room.
  void claim_client();

  bool is_published() const { return is_published_; }

  void fields(auto& archive) { archive(is_published_, dns_query_); }

 private:
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Result send_dns_query(Buffers& from);
  TcpSocket* find_listener(const InetAddress& destination) const;
  Result connect_to_listener(TcpSocket& listener, const InetAddress& destination);
  void withdraw();

  bool is_published_ = false;
  std::optional<ByteQueue> dns_query_;  // Set when connected to a name server outside.
};

}  // namespace understudy::runtime
