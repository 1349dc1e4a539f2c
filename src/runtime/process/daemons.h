// The programs that the `daemons` setting lists. They count as the server's processes, but one that
// ends is started again by itself.
#pragma once

#include <cstdint>

#include "runtime/channel/server_report.h"
#include "runtime/kernel/process.h"

namespace understudy::runtime {

// Just after start_server().
void start_daemons();
// After one of the server's processes has become a zombie, or less.
void daemon_process_ended(Pid pid, int32_t status);
std::optional<Duration> next_daemon_start();
void start_daemons_if_due();
std::vector<DaemonReport> describe_daemons();

}  // namespace understudy::runtime
