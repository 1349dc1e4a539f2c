// What two ends say before a link can carry messages. It does no I/O.
//
// They make a TLS session, and in it the dialer sends its Hello. OpenSSL does not let one thread
// read a session while another writes it, so a link for bulk then makes a second session, for what
// the dialer will send. That handshake travels in messages of the first session, which binds the
// two. The listener's part of it follows an empty refusal, where an old version puts a real one.
#pragma once

#include "link/transport/frames.h"
#include "link/transport/hello.h"
#include "link/transport/tls.h"

namespace understudy::link {

// They may be one and the same.
struct Sessions {
  std::shared_ptr<Tls> reading;
  std::shared_ptr<Tls> writing;
};

class Refused : public Error {
 public:
  explicit Refused(std::string_view why) : Error("it refuses: {}", why) {}
};

class Greeting {
 public:
  // A dialer's, and a listener's.
  Greeting(const Key& key, Hello hello);
  explicit Greeting(Keys keys);

  // Throws TlsError, DecodeError or Refused.
  void hear(ByteView wire);
  // For the peer, even after an error. The caller erases what it has sent.
  Bytes& output() { return first_->output(); }

  bool dials() const { return dials_; }
  bool done() const { return done_; }
  // Once it is done.
  const Hello& hello() const { return *hello_; }
  Sessions sessions() const;

 private:
  void introduce_ourselves();
  void hear_listener(ByteView message);
  void hear_dialer(ByteView message);
  void finish_second_session(ByteView handshake);
  template <class... Parts>
  void say(ByteView rest, const Parts&... parts);

  const bool dials_;
  std::optional<Hello> hello_;
  const std::shared_ptr<Tls> first_;
  std::shared_ptr<Tls> second_;
  FrameReader frames_;
  size_t heard_bytes_ = 0;
  bool done_ = false;
};

}  // namespace understudy::link
