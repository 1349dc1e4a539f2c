#include "runtime/host/replica.h"

#include "base/error.h"
#include "runtime/channel/channel.h"

namespace understudy::runtime {
namespace {

RuntimeEnd* channel = nullptr;

}  // namespace

Path connect_to_replica(int argc, char** argv) {
  channel = new RuntimeEnd(kChannelMemoryFd, kChannelBellFd, Fd(kReplicaPoolFd));
  place_process_pool(Fd(kRuntimePoolFd));
  channel_vitals = &channel->vitals();
  channel_vitals->release = kRelease;
  INVARIANT(argc == 2);
  return argv[1];
}

Command receive_command() {
  return channel->receive();
}

void send_outcome(const Outcome& outcome) {
  channel->send(outcome);
}

void wake_replica() {
  channel->wake_replica();
}

void send_failure(const Failed& failure) {
  channel->leave_last_words(failure);
}

}  // namespace understudy::runtime
