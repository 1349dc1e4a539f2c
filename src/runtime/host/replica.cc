#include "runtime/host/replica.h"

#include <deque>

#include "base/error.h"
#include "runtime/channel/channel.h"

namespace understudy::runtime {
namespace {

constexpr size_t kMostPreviewed = 64;

RuntimeEnd* channel = nullptr;
auto& previewed = *new std::deque<Command>;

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
  if (previewed.empty()) return channel->receive();
  Command command = std::move(previewed.front());
  previewed.pop_front();
  return command;
}

size_t preview_commands(void (*visit)(const Command&)) {
  while (previewed.size() < kMostPreviewed && channel->has_command()) {
    visit(previewed.emplace_back(channel->receive()));
  }
  return previewed.size();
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
