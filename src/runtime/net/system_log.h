// Stands in for syslog and the journal, whose sockets on the host are out of reach.
#pragma once

#include <string_view>

#include "runtime/kernel/buffers.h"
#include "runtime/kernel/call.h"

namespace understudy::runtime {

bool is_system_log(std::string_view socket_path);
// Adds one message to this replica's local logs, and returns its size.
Result write_system_log(Buffers& message);

}  // namespace understudy::runtime
