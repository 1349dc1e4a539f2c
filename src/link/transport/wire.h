// A socket with its TLS session, and the bytes on their way out of it.
//
// Encrypting and sending bulk data would take half of a busy loop's time, so a writer thread does
// that. Little messages are written by the loop itself, which is quicker than waking another
// thread. Only one thread writes at a time, and while a writer has work, everything goes to it.
#pragma once

#include <atomic>

#include "base/fd.h"
#include "link/transport/tls.h"
#include "link/transport/writer_pool.h"

namespace understudy::link {

class Wire : public std::enable_shared_from_this<Wire> {
 public:
  // `progressed` is called from a writer thread, when write() should be called again.
  Wire(Fd socket, std::function<void()> progressed);

  int fd() const { return socket_.get(); }

  void secure(Tls::Role role, Keys keys) { tls_.emplace(role, std::move(keys)); }
  bool established() const { return tls_->established(); }
  const Key& key() const { return tls_->key(); }
  void decrypt(ByteView received, Bytes& into);

  // Takes the bytes, and leaves an empty buffer in their place.
  void queue(Pieces& frames);
  size_t queued_bytes() const { return queued_bytes_; }

  enum class Outcome {
    kSettled,  // All is written, or a writer has it.
    kMore,     // It stopped so that others get a turn.
    kBlocked,  // The kernel's queue is full, or the socket is dead.
  };

  // Writes here if `writers` is null.
  Outcome write(WriterPool* writers);

 private:
  Outcome write_some();
  bool encrypt_next();
  bool send_encrypted();
  bool take_writers_turn();
  std::unique_lock<std::mutex> lock_tls();

  const Fd socket_;
  const std::function<void()> progressed_;
  std::atomic<size_t> queued_bytes_ = 0;

  std::mutex tls_mutex_;
  std::optional<Tls> tls_;

  std::mutex queue_mutex_;
  std::deque<Bytes> queue_;
  Bytes flat_;
  std::vector<Bytes> spares_;
  bool with_writer_ = false;
  bool writer_was_blocked_ = false;

  // These belong to whichever thread is writing.
  Bytes plain_;
  size_t plain_taken_ = 0;
  Bytes encrypted_;
  size_t encrypted_worth_ = 0;  // In bytes of `plain_`.
};

}  // namespace understudy::link
