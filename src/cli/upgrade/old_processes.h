// What the host shows of the server's processes under an old runtime.
#pragma once

#include <sys/types.h>

#include <vector>

namespace understudy::cli {

// The runtime has a child for each, and some more while it writes a checkpoint.
std::vector<pid_t> carriers_of(pid_t runtime);

// Whether they are all forks from one `exec`, as a server and its workers are, but a wrapper and
// its server are not. False if that cannot be seen.
bool run_one_program(const std::vector<pid_t>& carriers);

}  // namespace understudy::cli
