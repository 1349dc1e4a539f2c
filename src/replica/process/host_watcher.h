// Keeps a replica's account of what its machine can give the server.
#pragma once

#include <functional>
#include <thread>

#include "replica/group/host_room.h"

namespace understudy::replica {

class HostWatcher {
 public:
  // `measured` is called regularly, on a thread of its own.
  explicit HostWatcher(std::function<void(HostResources)> measured);

  void update(const HostResources& host, const runtime::ServerUse& use, bool is_checkpointing);
  const HostRoom& room() const { return room_; }

 private:
  HostRoom room_;
  std::jthread thread_;
};

}  // namespace understudy::replica
