#include "runtime/host/replica.h"

#include <thread>

#include "base/error.h"
#include "runtime/channel/channel.h"
#include "runtime/channel/duty.h"

namespace understudy::runtime {
namespace {

RuntimeEnd* channel = nullptr;
Duty duty;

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
  const uint32_t work_per_rest = vitals().work_per_rest;
  if (work_per_rest == 0) {
    duty = {};
    return channel->receive();
  }
  std::this_thread::sleep_for(duty.stop_work(work_per_rest, Clock::now()));
  Command command = channel->receive();
  duty.start_work(Clock::now());
  return command;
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
