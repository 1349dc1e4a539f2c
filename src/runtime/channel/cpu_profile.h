// The processor that the server is shown: a plain x86-64 with the features that all members have.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "runtime/channel/entry.h"

namespace understudy::runtime {

struct CpuidResult {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

using Cpuid = std::function<CpuidResult(uint32_t leaf, uint32_t subleaf)>;

CpuProfile cpu_profile_of(const Cpuid& cpuid);
CpuProfile host_cpu_profile();
CpuProfile common_cpu_profile(const CpuProfile& first, const CpuProfile& second);
// What keeps the host from running a server that was started with `wanted`.
std::optional<std::string> why_cannot_run(const CpuProfile& host, const CpuProfile& wanted);

// What keeps this machine from running a server, each with its fix. Empty if nothing does.
std::vector<std::string> missing_host_features();

// Of XSAVE: x87, SSE and AVX.
inline constexpr uint32_t kShownStateParts = 0b111;

// Enough for a signal's frame, with AVX-512's registers in it.
inline constexpr uint32_t kShownSignalStackSize = 3584;

CpuidResult emulate_cpuid(const CpuProfile& profile, uint32_t leaf, uint32_t subleaf);

}  // namespace understudy::runtime
