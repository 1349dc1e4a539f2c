// Small things about Unix processes.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace understudy {

// `status` is as from wait(2). The words follow a subject: "exited with status 1".
std::string describe_exit(int status);

// Takes "TERM", "sigterm" or "15". Throws an Error for anything else.
int parse_signal(const std::string& name);

// Raises this process's limit of open files as far as it may, and returns it. Call it before
// starting any thread.
uint64_t raise_open_file_limit();

// The same for all processes under one running kernel.
uint64_t identify_machine();
std::string name_of_this_host();

// That the calling thread has used.
Duration thread_cpu_time();

}  // namespace understudy
