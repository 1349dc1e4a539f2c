// Joins Callers to a leading tcp::Stack, in memory, in place of the network and the gateway.
#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "check/caller.h"
#include "tcp/stack.h"

namespace understudy::check {

class Wire {
 public:
  Wire(const DualAddress& server, Instant now);

  // The ports that the server has published.
  std::set<uint16_t> ports() const;

  // Returns the caller's number. `changed` lists it whenever it has heard from the server.
  uint32_t dial(uint16_t port);
  // Sends what the caller has been given, or room for, at the next exchange().
  Caller& use(uint32_t number);
  void hang_up(uint32_t number) { callers_.erase(number); }
  std::vector<uint32_t> take_changed() { return std::exchange(changed_, {}); }

  // A batch of the server's packets for other hosts, and the one to append their answers to.
  Bytes take_outbound() { return std::exchange(outbound_, {}); }
  Bytes& inbound() { return inbound_; }

  // Moves packets both ways until neither side has any.
  void exchange(Instant now);
  Instant deadline() const {
    return due_.empty() && outbound_.empty() ? stack_.deadline() : Instant();
  }

  // The events count as committed at once.
  bool has_urgent_events(Instant now) const { return stack_.events_are_urgent(now); }
  tcp::Events take_events(Instant now);
  void apply_actions(const tcp::Actions& actions, Instant now);

 private:
  void deliver(ByteView packet);

  DualAddress server_;
  tcp::Stack stack_;
  std::unordered_map<uint32_t, Caller> callers_;
  uint32_t dialled_ = 0;
  std::vector<uint32_t> due_;
  std::vector<uint32_t> changed_;
  Bytes outbound_;
  Bytes inbound_;
};

}  // namespace understudy::check
