// The times that this replica became the primary, and why.
#pragma once

#include <optional>
#include <string>

#include "replica/group/view.h"

namespace understudy::replica {

struct Takeover {
  Duration real_time{};
  Epoch epoch = 0;
  std::string cause;
  Duration pause{};  // From the last word of the old primary until this one served.
};

class Takeovers {
 public:
  explicit Takeovers(const GroupView& group) : group_(group) {}

  // Call it on every turn.
  void watch_leader(Instant now);
  void leader_said(const Health& health);
  // This replica has begun to serve.
  const Takeover& add(Duration real_time, Instant now);

  // Whether the last leader chose to go.
  bool was_handed_over() const { return predecessor_ && !predecessor_->handed_over.empty(); }
  const Takeover& latest() const { return latest_; }
  uint64_t count() const { return count_; }

 private:
  // Who led before this replica, as far as it knows.
  struct Predecessor {
    Slot slot;
    Instant last_heard;
    std::string handed_over;  // Why, if it did.
  };

  GroupView group_;
  std::optional<Predecessor> predecessor_;
  Takeover latest_;
  uint64_t count_ = 0;
};

}  // namespace understudy::replica
