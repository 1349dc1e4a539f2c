// Stands in for syslog and the journal, whose sockets on the host are out of reach, unless the
// server has a syslog daemon of its own.
#pragma once

#include <string_view>

#include "runtime/kernel/buffers.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Its messages are not in syslog's format.
inline constexpr std::string_view kJournalSocket = "/run/systemd/journal/socket";

bool is_system_log(std::string_view socket_path);
// Where one listens, with and without systemd on the host.
bool is_syslog_daemons(std::string_view socket_path);
// Adds one message to this replica's local logs, and returns its size.
Result write_system_log(Buffers& message);

}  // namespace understudy::runtime
