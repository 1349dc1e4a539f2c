// Makes TCP connections to one address.
//
// The kernel waits a second to resend a SYN, so a new socket gets through a healed path sooner, and
// attempts are short. In case the path is only long, one socket that has run out of time is kept
// beside the new ones: the straggler.
#pragma once

#include "base/endpoint.h"
#include "link/transport/switchboard.h"

namespace understudy::link {

class Connector {
 public:
  // None is called inside start(). `connected` may also follow a failure, and ends all attempts.
  struct Ends {
    std::function<void(Fd socket)> connected;
    std::function<void(const std::string& reason)> failed;
    std::function<void()> timed_out;
  };

  Connector(Switchboard& board, Endpoint address, Ends ends);
  ~Connector();

  // False, with errno set, if it fails at once.
  bool start(Instant now, Duration patience);

 private:
  void finish(Fd& socket);
  void time_out(Instant now);
  void watch(Fd& socket);
  Fd forget(Fd& socket);

  EventLoop& loop_;
  const Endpoint address_;
  const Ends ends_;
  Fd attempt_;
  Alarm alarm_;
  Fd straggler_;
  Instant straggler_since_;
};

}  // namespace understudy::link
