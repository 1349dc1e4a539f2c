// The runtime's end of the channel to its replica.
#pragma once

#include "base/files.h"
#include "runtime/channel/protocol.h"
#include "runtime/channel/vitals.h"

namespace understudy::runtime {

// Maps the channel that the Launcher passed, and returns the state folder.
Path connect_to_replica(int argc, char** argv);

inline Vitals* channel_vitals = nullptr;
inline Vitals& vitals() {
  return *channel_vitals;
}

// Waits for one.
Command receive_command();
// Shows `visit` the commands that are waiting, each only once, and returns how many there are.
size_t preview_commands(void (*visit)(const Command&));

// For a thread that has nothing to watch while the server waits for a command.
void share_servers_sleep();

// Any thread may send.
void send_outcome(const Outcome& outcome);
void wake_replica();

// Takes no lock. Only the first failure is heard, and only once the runtime has exited.
void send_failure(const Failed& failure);

}  // namespace understudy::runtime
