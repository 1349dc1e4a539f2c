// A connection from a client outside: the server's view of one of tcp::Streams.
#pragma once

#include "runtime/kernel/prefetcher.h"
#include "runtime/net/socket.h"
#include "tcp/streams.h"

namespace understudy::runtime {

class ClientSocket : public Saved<ClientSocket, Socket> {
 public:
  static constexpr std::string_view kKind = "connection";

  ClientSocket() = default;
  ClientSocket(int family, const SocketOptions& inherited, tcp::StreamId stream);
  ~ClientSocket() override;

  Result shutdown(bool input, bool output) override;
  SocketName local_name() const override;
  std::optional<SocketName> peer_name() const override;
  Result receive(Buffers& into, int flags, Envelope& envelope) override;
  Result receive_urgent(Buffers& into, int flags, Envelope& envelope) override;
  std::optional<size_t> distance_to_mark() const override;
  Result set_option(int level, int name, ByteView value) override;
  uint32_t ready(const Thread& thread) const override;
  size_t room() const override;
  void plan_prefetching() const override;

  void fields(auto& archive) { archive(stream_.id); }
  void restored() override;

 private:
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Condition condition() const override;
  int take_error() override;
  void own_stream();
  void update_patience();

  tcp::StreamHandle stream_;
  // Servers tend to give each connection buffers of its own. These are only ever prefetched.
  Stretch last_read_into_{};
  Stretch last_written_from_{};
};

}  // namespace understudy::runtime
