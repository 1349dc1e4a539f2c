// Puts the server's questions to name servers. None waits for another, and each is waited for as
// long as any resolver would, so it is the server that decides when to give up.
#pragma once

#include <functional>
#include <map>

#include "base/event_loop.h"
#include "runtime/channel/host_questions.h"

namespace understudy::runtime {

class NameLookups {
 public:
  using Done = std::function<void(Bytes answer)>;

  explicit NameLookups(EventLoop& loop) : loop_(loop) {}
  NameLookups(const NameLookups&) = delete;
  NameLookups& operator=(const NameLookups&) = delete;
  ~NameLookups();

  // False if the request is of another kind. `done` runs in a later wait of the loop.
  bool ask(ByteView request, uint32_t version, Done done);
  // Call it every few seconds.
  void give_up_old(Instant now);

 private:
  struct Exchange {
    Instant began;
    bool over_tcp = false;
    Bytes silence;  // The answer if no reply comes.
    Done done;
    Fd socket;
    Bytes unsent;
    Bytes received;
  };

  void dial(uint64_t number, const IpAddress& server);
  std::optional<Bytes> advance(Exchange& exchange);
  void finish(uint64_t number, Bytes answer);
  void give_up_oldest();

  EventLoop& loop_;
  std::map<uint64_t, Exchange> exchanges_;  // The oldest first.
  uint64_t last_number_ = 0;
};

}  // namespace understudy::runtime
