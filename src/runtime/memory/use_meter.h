// Measures the memory that the server really uses, for the vitals: its processes' pages and page
// tables, shared memory, and the runtime's heap.
#pragma once

namespace understudy::runtime {

// Call between entries.
void tell_use_meter();
// Call before a process runs, since a new one can fill the machine within its first entry.
void tell_use_meter_of_new_processes();

// For a thread of the supervisor. It also gives the heap's unused pages back to the host.
[[noreturn]] void run_use_meter();

}  // namespace understudy::runtime
