// Gives freed memory back to the kernel. By itself, malloc keeps all that a burst has used below
// the last block that is still alive.
#pragma once

namespace understudy {

// Starts a thread that does so now and then, for the rest of the process's life. In between it
// looks after the pool of Buffers.
void start_returning_free_memory();

}  // namespace understudy
