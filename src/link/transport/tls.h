// One end of a TLS 1.3 session, authenticated by a pre-shared key alone. It does no I/O.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "link/transport/frames.h"
#include "link/transport/keys.h"

struct ssl_session_st;

namespace understudy::link {

class TlsError : public Error {
 public:
  using Error::Error;
};

// Both ends speak this protocol, but the listener lacks the key that the dialer offered.
class WrongKey : public TlsError {
 public:
  WrongKey() : TlsError("it holds a different cluster key") {}
};

class Tls {
 public:
  enum class Role { kDialer, kListener };

  // RFC 8446, 5.5, allows AES-GCM about 390 GB for each traffic key, and OpenSSL does not count.
  static constexpr uint64_t kBytesPerKey = 64 * kGiB;

  // A dialer offers the first key, and a listener accepts any.
  Tls(Role role, Keys keys, uint64_t bytes_per_key = kBytesPerKey);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // Takes all of `wire`. After a TlsError, output() may hold an alert for the peer.
  void decrypt(ByteView wire, Bytes& into);
  // Fails only if the session has.
  [[nodiscard]] bool encrypt(ByteView plain);
  // For the peer. The caller erases what it has sent.
  Bytes& output() { return output_; }

  bool established() const { return established_; }
  const Key& key() const { return key_; }

 private:
  struct Callbacks;

  void shake_hands();
  void throw_unless_starved(int result);

  const uint64_t bytes_per_key_;
  uint64_t bytes_under_key_ = 0;
  Keys keys_;
  Key key_;
  std::string identity_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteView input_;
  Bytes output_;
  bool established_ = false;
  bool offered_unknown_key_ = false;
};

}  // namespace understudy::link
