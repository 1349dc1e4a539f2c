// One end of a TLS 1.3 session, authenticated by a pre-shared key alone. It does no I/O.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/bytes.h"
#include "base/error.h"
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

  static constexpr size_t kRecordSize = 16 * kKiB;
  static constexpr size_t kRecordOverhead = 22;
  // RFC 8446, 5.5, allows AES-GCM about 390 GB for each traffic key, and OpenSSL does not count.
  static constexpr uint64_t kBytesPerKey = 64 * kGiB;

  // A dialer offers the first key, and a listener accepts any.
  Tls(Role role, Keys keys, uint64_t bytes_per_key = kBytesPerKey);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // These take what they need from the front of `wire`. After a TlsError, output() may hold an
  // alert for the peer.
  void shake_hands(ByteView& wire);
  // Returns how many bytes it wrote, which is zero only if it needs more than `wire` had.
  size_t decrypt(ByteView& wire, MutableBytes into);
  // Fails only if the session has.
  [[nodiscard]] bool encrypt(ByteView plain);
  // For the peer. The caller erases what it has sent.
  Bytes& output() { return output_; }

  bool established() const { return established_; }
  const Key& key() const { return key_; }

 private:
  struct Callbacks;

  void throw_unless_starved(int result);

  const uint64_t bytes_per_key_;
  uint64_t bytes_under_key_ = 0;
  Keys keys_;
  Key key_;
  std::string identity_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteView input_;
  Bytes output_;
  bool starved_ = false;
  bool established_ = false;
  bool offered_unknown_key_ = false;
};

}  // namespace understudy::link
