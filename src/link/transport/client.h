// A blocking link, for the command line and for worker threads.
#pragma once

#include <deque>
#include <stop_token>

#include "link/transport/link.h"

namespace understudy::link {

// Every failure, a timeout and a stop request included, throws an Error and is final.
class Client {
 public:
  Client(Keys keys, Endpoint address, Hello hello, Duration timeout, std::stop_token stop = {});

  // Only queues, so that several requests can be in flight.
  void send(ByteView message);
  // Sends what is queued, without waiting.
  void flush();
  Bytes receive(Duration timeout);

 private:
  void run_until(const std::function<bool()>& done, Duration timeout);

  EventLoop loop_;
  Hub hub_;
  std::stop_token stop_;
  std::string name_;
  std::deque<Bytes> received_;
  Dialer dialer_;
};

}  // namespace understudy::link
