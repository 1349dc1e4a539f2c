// The ends of threads and processes, and what parents hear of them.
#pragma once

#include "runtime/channel/entry.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

// A number that no process or thread has.
Pid new_pid();
uint32_t new_space_id();

// Adds a runnable thread.
Thread& add_thread(Process& process, Pid tid);

// In the process's carrier. Afterwards the Process may be gone, and its threads have none.
void exit_process(Process& process, int32_t status);
void exit_thread(Thread& thread);

// Lets the parent of a vfork go on.
void release_parent(Process& process);

// The first of a job, or of the server, with its descriptors 0 to 2.
void start_process(Pid pid, JobId job, const ServerSpec& spec,
                   const std::array<Ref<File>, 3>& streams);
// The server's own, or that of one of its daemons.
Process& start_command(std::optional<uint32_t> daemon = {});
// At once, and without a word to anyone.
void remove_processes(JobId job);

// start_server() expects the last server to have ended, and `host` to be set up.
void end_server(int32_t status = SIGKILL);
void start_server(const Start& start);

// Throws unless this machine has all the features that the server was shown.
void check_processor();

}  // namespace understudy::runtime
