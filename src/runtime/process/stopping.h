// How the server comes to an end, as a systemd service does: all its processes get the stop signal,
// and then its daemons SIGTERM. It has ended when the last of them has.
#pragma once

#include "runtime/channel/entry.h"
#include "runtime/channel/protocol.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

void send_from_init(Process& process, int number);

// These concern the living processes of one job, or of the server.
bool has_processes(JobId job);
// SIGCONT follows, so that a stopped process takes the signal too.
void signal_processes(JobId job, int number);
// For the operator: the first few, such as "smbd (12), smbd (15)".
std::string name_processes(JobId job);

void stop_server(const Stop& stop);
// After one of the server's processes has become a zombie, or less.
// Between entries. A start script's helper may have passed for a server that had yet to listen.
void review_first_process();
void server_process_ended(Pid pid, int32_t status);

// What outlives a first process that ended by itself is killed at this time.
std::optional<Duration> server_kill_time();
void kill_server_if_due();
std::optional<Stopping> describe_stopping();

// From the operator. A signal that asks for a reload is kept from ending the server.
void signal_server(int number);

}  // namespace understudy::runtime
