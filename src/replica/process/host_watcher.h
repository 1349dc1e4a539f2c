// Keeps a replica's account of what its machine can give the server.
#pragma once

#include "replica/group/host_room.h"
#include "replica/process/lookout.h"

namespace understudy::replica {

class HostWatcher {
 public:
  // `measured` is called regularly, on a thread of its own.
  explicit HostWatcher(std::function<void(HostResources)> measured);

  void update(const HostResources& host, const runtime::ServerUse& use, bool is_checkpointing);
  void set_resting(bool rests) { lookout_.set_resting(rests); }
  const HostRoom& room() const { return room_; }

 private:
  HostRoom room_;
  Lookout lookout_;
};

}  // namespace understudy::replica
