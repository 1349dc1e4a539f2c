// Looks for single blocks in this replica's checkpoint and its peers', on a thread of its own.
#pragma once

#include <thread>

#include "base/event_loop.h"
#include "replica/core.h"
#include "replica/process/membership.h"

namespace understudy::replica {

class BlockExaminer {
 public:
  BlockExaminer(EventLoop& loop, Core& core, Path volume)
      : loop_(loop), core_(core), volume_(std::move(volume)) {}

  // As Storage::examine_blocks().
  void examine(const Membership& membership, std::vector<volume::BlockName> blocks,
               bool everywhere);
  void stop() { thread_.request_stop(); }

 private:
  EventLoop& loop_;
  Core& core_;
  const Path volume_;
  std::jthread thread_;
};

}  // namespace understudy::replica
