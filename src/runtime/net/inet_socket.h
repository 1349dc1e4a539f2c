// What TCP and UDP sockets share: ports, the way out, and questions for name servers.
#pragma once

#include "runtime/net/local_socket.h"

namespace understudy::runtime {

class InetSocket : public LocalSocket {
 public:
  using LocalSocket::LocalSocket;
  ~InetSocket() override;

  Result bind(Thread& thread, ByteView name) override;
  SocketName local_name() const override { return local_.name(family()); }
  std::optional<SocketName> peer_name() const override;

  // See DnsQuestion.
  virtual void take_dns_reply(const InetAddress& server, ByteView reply) = 0;

  // Of the sockets that cover a destination, Linux chooses among those of the highest rank.
  auto rank() const {
    return std::tuple(!stands_by_, !local_.is_any(), state_ == State::kConnected,
                      family() == AF_INET);
  }

  void save(Writer& writer) const override;
  void load(Reader& reader) override;

 protected:
  // Whether this socket's address takes in `destination`.
  bool covers(const InetAddress& destination) const;
  // The sockets of one type that hold a port, oldest first.
  static std::vector<InetSocket*> holders_of(int type, uint16_t port, size_t most = SIZE_MAX);
  // Those that cover a destination, in the order in which Linux would choose among them.
  static std::vector<InetSocket*> candidates_for(int type, const InetAddress& destination);
  bool conflicts() const;
  // Draws a port unless it has one. TCP connections to different peers may draw the same.
  Result ensure_port(const InetAddress& peer = {});
  // Gives back a port that was drawn for one peer, as Linux does when the connection fails.
  void leave_shared_port();
  // Settles both ends' addresses.
  Result address_to(const InetAddress& destination);

  static bool is_outbound(const InetAddress& destination);
  // Says why a destination is out of reach, and returns the error.
  static Result refuse(int error, std::string_view doing, const InetAddress& destination);

  static bool is_name_server(const InetAddress& address);
  // Gives ENOBUFS if too many questions are open already.
  Result ask_name_server(const InetAddress& server, Bytes message);

  InetAddress local_ = InetAddress::any(family());
  InetAddress remote_;
  IpAddress bound_to_ = local_.address;  // What to go back to on disconnecting.
  bool stands_by_ = false;               // See TcpSocket::stand_by().

 private:
  void take_port();
  bool meets_outbound_connection(uint16_t port) const;
  bool may_draw(uint16_t port, const InetAddress& peer) const;

  bool holds_port_ = false;
  bool shares_port_ = false;  // It was drawn for the connection to `remote_` alone.
};

}  // namespace understudy::runtime
