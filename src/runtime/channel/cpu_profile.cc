// A profile is the feature words of kFeatureWords, in order.
#include "runtime/channel/cpu_profile.h"

#include <asm/hwcap2.h>
#include <cpuid.h>
#include <sys/auxv.h>
#include <sys/prctl.h>

#include <array>
#include <cstring>
#include <string_view>

#include "runtime/channel/userfault.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kExtended = 0x80000000;
constexpr uint32_t kBitErms = 1 << 9;
constexpr uint32_t kBitFsrm = 1 << 4;
constexpr uint32_t kBitFpu = 1 << 0;
constexpr uint32_t kBitTsc = 1 << 4;
constexpr uint32_t kBitClflush = 1 << 19;
constexpr uint32_t kBitSyscall = 1 << 11;
constexpr uint32_t kBitNoExecute = 1 << 20;

struct FeatureWord {
  uint32_t leaf;
  uint32_t CpuidResult::*word;
  uint32_t shown;
};

// Left out: whatever is not deterministic by itself (rdrand, rdseed, rdpid, transactions), and
// whatever has registers that are slow to save (AVX-512) or are not saved (AMX, protection keys).
constexpr std::array kFeatureWords{
    FeatureWord{1, &CpuidResult::ecx,
                bit_SSE3 | bit_PCLMUL | bit_SSSE3 | bit_FMA | bit_CMPXCHG16B | bit_SSE4_1 |
                    bit_SSE4_2 | bit_MOVBE | bit_POPCNT | bit_AES | bit_XSAVE | bit_OSXSAVE |
                    bit_AVX | bit_F16C},
    FeatureWord{1, &CpuidResult::edx,
                kBitFpu | kBitTsc | bit_CMPXCHG8B | bit_CMOV | kBitClflush | bit_MMX | bit_FXSAVE |
                    bit_SSE | bit_SSE2},
    FeatureWord{7, &CpuidResult::ebx, bit_BMI | bit_AVX2 | bit_BMI2 | kBitErms | bit_ADX | bit_SHA},
    FeatureWord{7, &CpuidResult::ecx, bit_VAES | bit_VPCLMULQDQ},
    FeatureWord{7, &CpuidResult::edx, kBitFsrm},
    FeatureWord{kExtended + 1, &CpuidResult::ecx, bit_LAHF_LM | bit_LZCNT | bit_PRFCHW},
    FeatureWord{kExtended + 1, &CpuidResult::edx, kBitSyscall | kBitNoExecute | bit_LM},
};

CpuidResult host_cpuid(uint32_t leaf) {
  CpuidResult result;
  __get_cpuid_count(leaf, 0, &result.eax, &result.ebx, &result.ecx, &result.edx);
  return result;
}

CpuidResult with_vendor(uint32_t last_leaf) {
  return {last_leaf, signature_AMD_ebx, signature_AMD_ecx, signature_AMD_edx};
}

CpuidResult brand_part(uint32_t part) {
  constexpr std::array<char, 48> kBrand{"Understudy virtual processor"};
  CpuidResult result;
  std::memcpy(static_cast<void*>(&result), &kBrand.at(part * sizeof(result)), sizeof(result));
  return result;
}

// XSAVE cannot be trapped, so a program may save state that it was not shown. The size leaves room
// for all that glibc asks for.
CpuidResult describe_saved_state(uint32_t subleaf) {
  constexpr uint32_t kSizeWithAvx512 = 2696;
  if (subleaf == 0) return {kShownStateParts, kSizeWithAvx512, kSizeWithAvx512, 0};
  if (subleaf == 2) return {256, 576, 0, 0};
  return {};
}

// Libraries take their fast paths only for a vendor that they know, so this is a first Zen, with
// caches of 32 KiB, 512 KiB and 16 MiB.
CpuidResult fixed_answer(uint32_t leaf, uint32_t subleaf) {
  constexpr uint32_t kModel = 0x00800f12;
  switch (leaf) {
    case 0:
      return with_vendor(0xd);
    case 1:
      return {kModel, 0x00010800};
    case 0xd:
      return describe_saved_state(subleaf);
    case kExtended:
      return with_vendor(kExtended + 8);
    case kExtended + 1:
      return {kModel};
    case kExtended + 2:
    case kExtended + 3:
    case kExtended + 4:
      return brand_part(leaf - kExtended - 2);
    case kExtended + 5:
      return {0, 0, 0x20080140, 0x20080140};
    case kExtended + 6:
      return {0, 0, 0x02006140, 0x00808140};
    case kExtended + 8:
      return {0x3030};
    default:
      return {};
  }
}

}  // namespace

CpuProfile host_cpu_profile() {
  CpuProfile profile;
  for (const FeatureWord& feature : kFeatureWords) {
    profile.push_back(host_cpuid(feature.leaf).*feature.word & feature.shown);
  }
  return profile;
}

CpuProfile common_cpu_profile(const CpuProfile& first, const CpuProfile& second) {
  CpuProfile common(std::min(first.size(), second.size()));
  for (size_t i = 0; i < common.size(); ++i) common[i] = first[i] & second[i];
  return common;
}

bool can_run(const CpuProfile& host, const CpuProfile& wanted) {
  return common_cpu_profile(host, wanted) == wanted;
}

std::vector<std::string> missing_host_features() {
  std::vector<std::string> missing;
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0) != 0) {
    missing.emplace_back("the kernel has no Syscall User Dispatch: use Linux 6.1 or later");
  }
  if (!open_userfault()) {
    missing.emplace_back(
        "userfaultfd cannot page shared memory: use Linux 6.1 or later, and allow that system call "
        "in any container's seccomp profile");
  }
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    missing.emplace_back(
        "FSGSBASE is not available: pass it to the virtual machine, and boot without nofsgsbase");
  }
  if (!__builtin_cpu_supports("avx2")) {
    missing.emplace_back("the processor has no AVX2: pass it to the virtual machine");
  }
  return missing;
}

CpuidResult emulate_cpuid(const CpuProfile& profile, uint32_t leaf, uint32_t subleaf) {
  CpuidResult result = fixed_answer(leaf, subleaf);
  if (leaf == 7 && subleaf != 0) return result;
  for (size_t i = 0; i < std::min(profile.size(), kFeatureWords.size()); ++i) {
    if (kFeatureWords[i].leaf == leaf) result.*kFeatureWords[i].word = profile[i];
  }
  return result;
}

}  // namespace understudy::runtime
