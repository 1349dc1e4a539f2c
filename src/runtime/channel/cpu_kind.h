// What a server can tell of its host's processor although no instruction asks: see
// src/runtime/code/README.md. Few servers depend on it, so members may differ, and operators are
// told.
#pragma once

#include <map>
#include <string>

namespace understudy::runtime {

// Such as "GenuineIntel with AVX-512, arithmetic 1a2b3c4d". A server finds no difference between
// processors of one kind.
const std::string& host_cpu_kind();

// From each replica's name and kind, which is empty if it is unknown. Empty if they are alike.
std::string describe_unlike_cpus(const std::map<std::string, std::string>& kinds);

}  // namespace understudy::runtime
