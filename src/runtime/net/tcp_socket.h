// A TCP socket that the server made: a listener, or a connection to itself, to a name server or to
// what `outbound` lists. A listener that covers a virtual address is published, and also accepts
// ClientSockets.
#pragma once

#include "runtime/net/client_socket.h"
#include "runtime/net/inet_socket.h"

namespace understudy::runtime {

class TcpSocket : public Saved<TcpSocket, InetSocket> {
 public:
  static constexpr std::string_view kKind = "TCP socket";

  explicit TcpSocket(int family = AF_INET) : Saved(family, SOCK_STREAM, IPPROTO_TCP) {}
  ~TcpSocket() override;

  Result listen(Thread& thread, uint32_t backlog) override;
  Result accept(Ref<Socket>& accepted) override;
  Result connect(Thread& thread, ByteView name) override;
  Result shutdown(bool input, bool output) override;
  Result receive(Buffers& into, int flags, Envelope& envelope) override;
  Result receive_urgent(Buffers& into, int flags, Envelope& envelope) override;
  std::optional<size_t> distance_to_mark() const override;
  Result set_option(int level, int name, ByteView value) override;
  uint32_t ready(const Thread& thread) const override;
  bool hides_input() const override;
  size_t room() const override;
  void take_dns_reply(const InetAddress& server, ByteView reply) override;

  // Moves one waiting client into this listener's own backlog, if there is one and it has room.
  void claim_client();
  void end_dial(const tcp::Streams::Changes::Dial& outcome);

  // Another may then listen on its port, and gets all clients for as long as it does.
  void stand_by(bool stands_by);
  // No more clients come from outside.
  void withdraw();

  bool stands_by() const { return stands_by_; }
  bool is_published() const { return !published_.empty(); }
  const std::vector<tcp::Port>& published() const { return published_; }
  uint16_t port() const { return local_.port; }

  void fields(auto& archive) { archive(published_, dns_query_, dial_, outbound_); }

 private:
  // Like Linux, connect() reports a dial's end once, even if poll() or SO_ERROR already has.
  enum class Dial : uint8_t { kNone, kUnderWay, kToReport };

  Condition condition() const override;
  int take_error() override;
  Result dial(const InetAddress& destination);
  Result report_dial();
  void forget_dial();
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Result send_dns_query(Buffers& from);
  TcpSocket* find_listener(const InetAddress& destination) const;
  Result connect_to_listener(TcpSocket& listener, const InetAddress& destination);
  Ref<Socket> take_client();

  std::vector<tcp::Port> published_;    // One for each family. Whose turn it is, first.
  std::optional<ByteQueue> dns_query_;  // Set when connected to a name server outside.
  Dial dial_ = Dial::kNone;
  Ref<ClientSocket> outbound_;  // Once a dial has been answered.
};

}  // namespace understudy::runtime
