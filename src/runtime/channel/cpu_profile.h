// The processor that the server is shown: a plain x86-64 with the features that all members have.
#pragma once

#include <string>
#include <vector>

#include "runtime/channel/entry.h"

namespace understudy::runtime {

CpuProfile host_cpu_profile();
CpuProfile common_cpu_profile(const CpuProfile& first, const CpuProfile& second);
bool can_run(const CpuProfile& host, const CpuProfile& wanted);

// What keeps this machine from running a server, each with its fix. Empty if nothing does.
std::vector<std::string> missing_host_features();

// Of XSAVE: x87, SSE and AVX.
inline constexpr uint32_t kShownStateParts = 0b111;

struct CpuidResult {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

CpuidResult emulate_cpuid(const CpuProfile& profile, uint32_t leaf, uint32_t subleaf);

}  // namespace understudy::runtime
