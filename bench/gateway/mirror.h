// Stands in for groups' replicas, so that only the gateway is measured. It grants every lease, and
// is an echo server without state: its sequence numbers mirror the client's.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <thread>

#include "config/config.h"
#include "link/gateway/protocol.h"
#include "link/transport/bundle.h"

namespace understudy::bench {

class Mirror {
 public:
  using Answers = std::map<std::string, std::string>;  // By node, to any request of an operator.

  // The gateways only answer operators.
  Mirror(const link::Keys& keys, const std::vector<const config::Group*>& groups,
         const std::vector<const config::Gateway*>& gateways = {}, Answers answers = {});
  ~Mirror();

  uint64_t packets_echoed() const { return packets_echoed_; }

 private:
  void admit_operator(const std::string& node, link::Link link);
  void admit_control(Slot slot, link::Link link);
  link::Bundle& add_data_link();
  void echo(link::Bundle& link, const link::Inbound& inbound);

  const Answers answers_;
  EventLoop loop_;
  link::Hub hub_;
  std::list<link::Listener> listeners_;
  std::list<link::Link> control_links_;
  std::list<std::optional<link::Bundle>> data_links_;
  std::atomic<uint64_t> packets_echoed_ = 0;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace understudy::bench
