// A gateway's links to other gateways. It dials a few of them, and only while it is in trouble.
#pragma once

#include <list>

#include "config/config.h"
#include "gateway/standing.h"
#include "link/transport/link.h"

namespace understudy::gateway {

class PeerLinks {
 public:
  using Answer = std::function<Word(const Question&)>;

  PeerLinks(link::Hub& hub, std::string name, Standing& standing, Answer answer)
      : hub_(hub), name_(std::move(name)), standing_(standing), answer_(std::move(answer)) {}

  void configure(const std::vector<config::Gateway>& gateways);
  bool has_peers() const { return !chosen_.empty(); }
  bool is_asked() const { return !askers_.empty(); }
  void accept(link::Link link);
  // Call it after each review.
  void turn(Instant now);

 private:
  link::Hub& hub_;
  const std::string name_;
  Standing& standing_;
  const Answer answer_;
  std::map<std::string, Endpoint> chosen_;
  std::map<std::string, link::Dialer> asked_;
  std::list<link::Link> askers_;
};

}  // namespace understudy::gateway
