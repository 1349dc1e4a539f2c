// fcntl(2)'s commands for byte-range locks.
#pragma once

#include "runtime/kernel/file.h"

namespace understudy::runtime {

bool is_lock_command(int command);
Result run_lock_command(Thread& thread, File& file, int command, Address argument);

// Who waits for whom, which is kept in order to find deadlocks.
void save_lock_waits(Writer& writer);
void load_lock_waits(Reader& reader);

}  // namespace understudy::runtime
