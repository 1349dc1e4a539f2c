// Measures the memory that the server really uses, for the vitals: its processes' pages and page
// tables, shared memory, and the runtime's heap.
#pragma once

namespace understudy::runtime {

struct Process;

// Call between entries.
void tell_use_meter();
// Call when a process has gained, changed or lost its memory, or has forked.
void tell_use_meter_of(const Process& process);

// For a thread of the supervisor. It also gives the heap's unused pages back to the host.
[[noreturn]] void run_use_meter();

}  // namespace understudy::runtime
