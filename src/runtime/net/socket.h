// What all sockets have in common. Like any file, a socket that is not ready returns -EAGAIN.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <vector>

#include "runtime/kernel/file.h"
#include "runtime/net/address.h"
#include "runtime/net/options.h"

namespace understudy::runtime {

// As struct ucred.
struct Identity {
  int32_t pid = 0;
  uint32_t uid = UINT32_MAX;
  uint32_t gid = UINT32_MAX;

  bool operator==(const Identity&) const = default;
};

// What travels with a message's bytes.
struct Envelope {
  SocketName name;  // Where it goes to, or came from. Empty for the peer.
  std::vector<Ref<File>> files;
  std::optional<Identity> sender;
  bool truncated = false;
  bool urgent = false;
  // The call has moved something. It will return its count, and must leave any error for the next.
  bool is_partway = false;
};

class Socket : public File {
 public:
  Socket() = default;
  Socket(int family, int type, int protocol) : family_(family), type_(type), protocol_(protocol) {}

  int family() const { return family_; }
  int type() const { return type_; }
  bool is_tcp() const { return protocol_ == IPPROTO_TCP; }

  // A connection that is closed while it waits in a backlog is reset.
  void set_unaccepted(bool unaccepted) { is_unaccepted_ = unaccepted; }

  virtual Result bind(Thread&, ByteView) { return -EINVAL; }
  virtual Result listen(Thread&, uint32_t) { return -EINVAL; }
  virtual Result accept(Ref<Socket>&) { return -EINVAL; }
  virtual Result connect(Thread&, ByteView) { return -EISCONN; }
  virtual Result shutdown(bool input, bool output) = 0;
  virtual SocketName local_name() const = 0;
  virtual std::optional<SocketName> peer_name() const = 0;

  // TCP forgets its peer once the connection is over, though accept still names it.
  bool is_closed_tcp() const;

  // `flags` are MSG_*. Only sending raises SIGPIPE, unless they forbid it.
  Result send_message(Thread& thread, Buffers& from, int flags, Envelope& envelope);
  virtual Result receive(Buffers& into, int flags, Envelope& envelope) = 0;
  // Only clients can send urgent data. A read stops at its mark, which is this many bytes away.
  virtual Result receive_urgent(Buffers&, int, Envelope&) { return -EINVAL; }
  virtual std::optional<size_t> distance_to_mark() const { return {}; }

  virtual Result set_option(int level, int name, ByteView value);
  // Fails with the errno if there is no such option.
  Bytes get_option(int level, int name);

  Result read(Thread& thread, Buffers& into, Offset offset) final;
  Result write(Thread& thread, Buffers& from, Offset offset) final;
  Result ioctl(Thread& thread, uint32_t request, uint64_t argument) final;
  struct stat status() const final;
  StreamOwnership* stream_ownership() final { return &ownership_; }
  std::string link_text() const final;
  bool is_pollable() const final { return true; }
  Socket* as_socket() final { return this; }
  void hang_up() final {
    if (is_tcp() && peer_name()) shutdown(true, true);
  }
  std::optional<Duration> timeout(uint32_t events) const final;

  void save(Writer& writer) const override;
  void load(Reader& reader) override;

 protected:
  // What options and ioctls ask about.
  struct Condition {
    bool listening = false;
    size_t unread = 0;
    size_t unsent = 0;
    uint16_t segment_size = 536;
    uint8_t tcp_state = 0;
    Identity peer;
  };

  virtual Result send(Thread& thread, Buffers& from, Envelope& envelope) = 0;
  virtual Condition condition() const = 0;
  virtual int take_error() = 0;

  int take_error_for(const Envelope& envelope);
  bool resets_on_close() const;
  bool keeps_urgent_inline() const { return options_.number(SOL_SOCKET, SO_OOBINLINE) != 0; }

  SocketOptions options_;
  StreamOwnership ownership_;

 private:
  bool has_level(int level) const;
  std::optional<Bytes> get_socket_state(int name);
  std::optional<Bytes> get_tcp_state(int name) const;

  uint8_t family_ = 0;
  uint8_t type_ = 0;
  uint8_t protocol_ = 0;
  bool is_unaccepted_ = false;
};

// Fails with EBADF or ENOTSOCK.
Socket& socket_for_call(Thread& thread, int fd);

}  // namespace understudy::runtime
