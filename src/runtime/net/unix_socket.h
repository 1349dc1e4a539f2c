// Unix sockets of all three types, named by path or in the abstract namespace.
#pragma once

#include "runtime/net/local_socket.h"

namespace understudy::runtime {

class UnixSocket : public Saved<UnixSocket, LocalSocket> {
 public:
  static constexpr std::string_view kKind = "Unix socket";

  explicit UnixSocket(int type = SOCK_STREAM) : Saved(AF_UNIX, type, 0) {}
  ~UnixSocket() override;

  static void pair(const Thread& thread, UnixSocket& first, UnixSocket& second);

  Result bind(Thread& thread, ByteView name) override;
  Result listen(Thread& thread, uint32_t backlog) override;
  Result connect(Thread& thread, ByteView name) override;
  SocketName local_name() const override;
  std::optional<SocketName> peer_name() const override;

  void fields(auto& archive) { archive(path_, key_, peer_path_, peer_identity_, logs_); }

 private:
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Result log(Thread& thread, Buffers& from, Envelope& envelope);
  Condition condition() const override;
  // `found` stays null for the system log.
  Result find(Thread& thread, ByteView name, UnixSocket*& found) const;
  Result connect_to_listener(const Thread& thread, UnixSocket& listener);

  std::string path_;  // As bound. An abstract one begins with a NUL.
  std::string key_;   // In Network::unix_names; empty unless this socket holds the name.
  std::string peer_path_;
  Identity peer_identity_;  // A listener keeps its own here, for those that connect.
  bool logs_ = false;       // It is connected to the system log.
};

}  // namespace understudy::runtime
