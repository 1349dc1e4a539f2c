// What this machine has for the server, and what the server may keep of it.
//
// The runtime's figure for the server's memory is quick, and never too large. But it can be far too
// small: while processes fork and end, while they copy shared pages, or if a restore left memory on
// the disk. What it misses would pass for another program's. So that figure only ever raises the
// room and the grant. They fall by a weighing, which is slow, and never too small, or because
// little is free.
#pragma once

#include "replica/group/host_room.h"
#include "runtime/driver/weighing.h"

namespace understudy::replica {

class MemoryAccount {
 public:
  explicit MemoryAccount(const HostResources& host);

  void estimated(const HostResources& host, const runtime::ServerUse& use, bool is_checkpointing);
  // Whether the last estimate would lower either by more than the tolerance.
  bool needs_weighing() const { return needs_weighing_; }
  uint64_t tolerance() const;
  // `host` has the most that was free meanwhile.
  void weighed(const HostResources& host, runtime::ServerUse use, const runtime::Weight& weight);

  HostRoom room() const;
  // Like ServerUse::granted, which follows from figures that any primary has logged. This one
  // follows from this machine's weighings.
  uint64_t granted() const { return granted_; }

 private:
  HostRoom room_;
  // A weighing of a server that keeps forking can be far too large. But a server that holds more
  // than is free is beyond its half, whoever holds the rest, so this limit refuses nothing wrongly.
  uint64_t surely_enough_ = UINT64_MAX;
  uint64_t granted_ = UINT64_MAX;
  bool needs_weighing_ = false;
};

}  // namespace understudy::replica
