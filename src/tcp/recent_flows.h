// The flows of datagrams, in the order of their last use.
#pragma once

#include <map>

#include "tcp/streams.h"

namespace understudy::tcp {

class RecentFlows {
 public:
  void use(const Flow& flow) {
    uint64_t& last = last_uses_[flow];
    flows_.erase(std::exchange(last, ++uses_));
    flows_.emplace(last, flow);
  }

  void forget(const Flow& flow) {
    if (const auto last = last_uses_.extract(flow)) flows_.erase(last.mapped());
  }

  const Flow& oldest() const { return flows_.begin()->second; }

  void fields(auto& archive) { archive(uses_, last_uses_, flows_); }

 private:
  uint64_t uses_ = 0;
  std::map<Flow, uint64_t> last_uses_;
  std::map<uint64_t, Flow> flows_;
};

}  // namespace understudy::tcp
