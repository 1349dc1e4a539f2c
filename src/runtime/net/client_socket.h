// The server's view of one of tcp::Streams. A descriptor names it only if it is a client's: an
// outbound connection's lies behind the TcpSocket that dialled.
#pragma once

#include "runtime/kernel/prefetcher.h"
#include "runtime/net/socket.h"
#include "tcp/streams.h"

namespace understudy::runtime {

class ClientSocket : public Saved<ClientSocket, Socket> {
 public:
  static constexpr std::string_view kKind = "connection";

  ClientSocket() = default;
  ClientSocket(int family, const SocketOptions& inherited, tcp::StreamId stream,
               Weak<Socket> front = {});
  ~ClientSocket() override;

  Result shutdown(bool input, bool output) override;
  SocketName local_name() const override;
  std::optional<SocketName> peer_name() const override;
  Result receive(Buffers& into, int flags, Envelope& envelope) override;
  Result receive_urgent(Buffers& into, int flags, Envelope& envelope) override;
  std::optional<size_t> distance_to_mark() const override;
  Result set_option(int level, int name, ByteView value) override;
  uint32_t ready(const Thread& thread) const override;
  bool hides_input() const override;
  size_t room() const override;
  void plan_prefetching() const override;
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Condition condition() const override;
  int take_error() override;

  // See Kernel::last_client.
  void set_number(uint64_t number) { number_ = number; }

  void fields(auto& archive) { archive(stream_.id, front_, number_, was_read_, was_found_empty_); }
  void restored() override;

 private:
  void own_stream();
  void update_patience();
  void note_reader(const Thread& thread);

  tcp::StreamHandle stream_;
  uint64_t number_ = 0;  // Zero if the server dialled.
  bool was_read_ = false;
  bool was_found_empty_ = false;  // By the last read.
  // Servers tend to give each connection buffers of its own. These are only ever prefetched.
  Stretch last_read_into_{};
  Stretch last_written_from_{};
  Weak<Socket> front_;  // Is notified in place of this.
};

}  // namespace understudy::runtime
