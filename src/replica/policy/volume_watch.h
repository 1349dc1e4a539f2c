// The primary's care of the volume's size: keeps the server's limit in step with the configuration
// and the disks, and says when the volume is full.
#pragma once

#include "replica/group/view.h"

namespace understudy::replica {

class VolumeWatch {
 public:
  VolumeWatch(const GroupView& group, Host& host) : group_(group), host_(host) {}

  // To be logged right after a Start.
  runtime::VolumeRoom at_start(Instant now);
  // What to log now, if anything.
  std::optional<runtime::VolumeRoom> follow(Instant now);
  void report(const runtime::VolumeUse& use);

 private:
  runtime::VolumeRoom measure(Instant now) const;

  GroupView group_;
  Host& host_;
  std::optional<runtime::VolumeRoom> logged_;
  bool reported_full_ = false;
  bool reported_rescue_ = false;
};

}  // namespace understudy::replica
