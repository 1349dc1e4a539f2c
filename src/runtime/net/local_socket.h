// A socket whose other end is inside the server. This has the queues and the states; subclasses
// have the names, and find the other end by them.
#pragma once

#include <list>
#include <set>

#include "runtime/io/byte_queue.h"
#include "runtime/net/socket.h"

namespace understudy::runtime {

class LocalSocket : public Socket {
 public:
  using Socket::Socket;
  ~LocalSocket() override;

  static void join(LocalSocket& first, LocalSocket& second);
  static void free_circles();

  Result accept(Ref<Socket>& accepted) override;
  Result shutdown(bool input, bool output) override;
  Result receive(Buffers& into, int flags, Envelope& envelope) override;
  uint32_t ready(const Thread& thread) const override;
  size_t room() const override;
  void descriptor_closed(Pid process) override;
  bool is_listening() const { return state_ == State::kListening; }

  void save(Writer& writer) const override;
  void load(Reader& reader) override;

 protected:
  enum class State : uint8_t { kIdle, kListening, kConnected };

  // One datagram, or a run of a stream's bytes with one sender.
  struct Parcel {
    ByteQueue bytes;
    SocketName source;
    std::vector<Ref<File>> files;
    Identity sender;
  };

  static constexpr size_t kCapacity = 208 * kKiB;

  // Sends to the peer.
  Result send(Thread& thread, Buffers& from, Envelope& envelope) override;
  Result send_datagram(LocalSocket& target, Buffers& from, Parcel parcel);
  static Parcel wrap(const Thread& thread, Envelope& envelope);
  void deliver(Parcel parcel);
  bool is_full() const { return queued_ >= kCapacity; }

  void start_listening(uint32_t backlog);
  void stop_listening();
  size_t backlog_size() const { return backlog_.size(); }
  // If not, `caller` is notified when it has.
  bool has_room_for(LocalSocket& caller);
  void enqueue(Ref<Socket> connection);

  void end_input();
  void raise_error(int error);
  Condition condition() const override;
  int take_error() override { return std::exchange(error_, 0); }

  State state_ = State::kIdle;
  Weak<LocalSocket> peer_;
  bool input_ended_ = false;
  bool output_ended_ = false;

 private:
  bool is_datagram() const { return type() != SOCK_STREAM && type() != SOCK_SEQPACKET; }
  bool is_half_full() const { return queued_ >= kCapacity / 2; }
  std::vector<const File*> carried_files() const;
  // Call as it loses an owner, or lets go of files.
  void suspect_circles() const;
  uint8_t connected_tcp_state() const;
  Result send_bytes(LocalSocket& target, Buffers& from, Parcel parcel);
  Result send_to_nobody(Buffers& from);
  size_t take_bytes(Buffers& into, bool peeking, Envelope& envelope);
  size_t take_datagram(Buffers& into, int flags, Envelope& envelope);
  void open_parcel(Parcel& parcel, bool peeking, Envelope& envelope) const;
  void lose_peer(bool abruptly);
  void wake_stalled();

  std::list<Parcel> inbox_;
  size_t queued_ = 0;  // The inbox's bytes, and an overhead for each parcel.
  std::list<Ref<Socket>> backlog_;
  uint32_t backlog_limit_ = 0;
  std::set<Weak<LocalSocket>> stalled_;  // Waiting for room in the inbox or the backlog.
  bool peer_finished_ = false;           // Input may also have been ended from this side.
  int32_t error_ = 0;
};

}  // namespace understudy::runtime
