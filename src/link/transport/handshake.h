// Takes a connected socket through its Greeting, within a time limit. A dialer then waits for the
// listener's verdict: a reason for refusal, empty if there is none. The version that the link will
// speak follows it, if that is lower than the dialer's.
#pragma once

#include "link/transport/wire.h"

namespace understudy::link {

class Handshake final : private Wire::Owner {
 public:
  struct Failure {
    enum class Kind {
      kSilence,
      kAccident,
      kRefusal,  // Trying again will not help.
      kWrongKey,
    };
    Kind kind;
    std::string reason;
  };

  // One of these is called, once, and must destroy the handshake.
  struct Ends {
    std::function<void(const Hello& hello, Wire::Handle wire)> succeeded;
    std::function<void(const Failure& failure)> failed;
  };

  // A dialer's, and a listener's. `patience` is for each answer.
  Handshake(Switchboard& board, Fd socket, const Key& key, Hello hello, Duration patience,
            Ends ends);
  Handshake(Switchboard& board, Fd socket, Duration patience, Ends ends);
  ~Handshake();

 private:
  Handshake(Switchboard& board, Fd socket, Greeting greeting, Duration patience, Ends ends);

  void read();
  std::optional<Failure> greet(ByteView heard);
  void write();
  void check(Instant now);
  void hear(const Message& message) override;
  void wire_ended(const std::string& reason) override;
  void succeed();
  void fail(const Failure& failure);

  Switchboard& board_;
  Fd socket_;
  Greeting greeting_;
  Wire::Handle wire_;
  const Duration patience_;
  Instant spoke_at_ = Clock::now();
  Alarm alarm_;
  Ends ends_;
};

}  // namespace understudy::link
